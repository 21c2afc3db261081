# It runs threads on stacks of its own, which the sanitizers can't follow.
if(LARKSPUR_SANITIZE)
  return()
endif()

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_executable(store-model EXCLUDE_FROM_ALL ${sources})
set_target_properties(store-model PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
target_include_directories(store-model PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(store-model PRIVATE node chain)
add_dependencies(unit_tests store-model)

# Each has a row in docs/known-issues.md, and a seed that is expected to show it. If a change makes one pass, search
# other seeds with `--kind` before you call it gone.
macro(known_issue name seed kind)
  add_test(NAME KnownIssueOfTheModel.${name} COMMAND store-model --seeds ${seed}..${seed})
  set_tests_properties(KnownIssueOfTheModel.${name} PROPERTIES PASS_REGULAR_EXPRESSION "${kind}")
endmacro()
known_issue(NoGapFollowsAKillAndAPowerCut 2500613 "events: a gap for a payment that it had")
known_issue(AnEntryLastsUntilItsExpiry 1074339 "pool: an entry is lost")

add_test(NAME StoreModelSwarm.EveryAnswerIsTheModels COMMAND store-model --seeds 1..2000)

# Each of these seeds once showed a wrong answer.
macro(cured name seed)
  add_test(NAME StoreModel.${name} COMMAND store-model --seeds ${seed}..${seed})
endmacro()
cured(ASaleIsNotConfirmedAgainAfterAReset 1048856)
cured(AReplacedSaleIsNotExpiredAfterAReset 1029401)
cured(AnOldOwnRecordThatLostItsVerdictIsNotExpired 2207939)
cured(AnUntrackedPaymentStaysReplaced 16103)
cured(AnUntrackedPaymentStaysConfirmed 25369)
cured(ARepeatUnderAFastClockKeepsItsHeight 18590)
cured(AnOwnPaymentDoesNotOutliveItsRecord 1594)
cured(ARollbackReachesARecordThatIsAboutToGo 2000777)
cured(NoGapIsReportedForWhatAPeerHolds 1097753)
cured(NoGapIsReportedForWhatTheNodeHad 1068573)
cured(AnExpiredOwnPaymentCountsNoMoreOnceBlocksTellTheTime 1051370)
cured(AForkBelowASnapshotLeavesWhatItOnlyListedAgain 2301972)
cured(AReplacedRecordThatWasGivenUpStaysAway 3004597)
cured(AConfirmedRecordThatWasGivenUpStaysAway 3012331)
cured(ARecordThatANeighbourKeptIsJudgedAfresh 7981)
cured(AnOwnRecordStaysUntilNoCrashCanBringItsEntryBack 2414303)
