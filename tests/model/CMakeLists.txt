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

add_test(NAME StoreModelSwarm.EveryAnswerIsTheModels COMMAND store-model --seeds 1..2000)
add_test(NAME StoreModelSwarm.SoIsEveryAnswerOfAWatch COMMAND store-model --seeds 100000000..100000600)
add_test(NAME StoreModelSwarm.SoIsEveryAnswerOnAShortDiskAndTheFolderLevelsOff COMMAND store-model --seeds 200000000..200000060)
add_test(NAME StoreModelSwarm.SoIsEveryAnswerThroughWipesRestoresAndBadPosts COMMAND store-model --seeds 300000000..300000600)
add_test(NAME StoreModelSwarm.SoIsEveryAnswerThoughFilesAreRuined COMMAND store-model --seeds 400000000..400000400)
add_test(NAME StoreModelSwarm.SoIsEveryAnswerThoughSnapshotsReplaceOldLedgers COMMAND store-model --seeds 500000000..500000200)
add_test(NAME StoreModel.TheStoriesThatOnceWentWrongAreRight COMMAND store-model --stories ${CMAKE_CURRENT_SOURCE_DIR}/stories.txt)
