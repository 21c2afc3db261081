# Linters for new files

**Problem.** At `185ce3b3`, 22,000 lines of Python had no linter or type checker, and the TypeScript had no linter. clang-tidy read only `src/` and `lab/`, and only on eight cores or more.
Rewriting the older files to please a linter would have buried their history for little gain: 298 lines of the Python were over the limit of 120 columns, to begin with.

**Decision.** `scripts/lint` checks every file that `185ce3b3` did not have, and `make test` runs it on a machine of any size.

| language | linter | type checker, outside `tests/` |
| --- | --- | --- |
| C++ | clang-tidy | the compiler |
| Python | flake8 | mypy, strict |
| TypeScript, JavaScript | ESLint | tsc, for TypeScript |
| shell | ShellCheck | |

`tests/tree/test_lint.py` plants 13 errors in new files, and each fails. Four such errors also failed in a bare Debian 12 root with no .git, after `make lint-packages`. A C++ test file takes clang-tidy about 15 s. So the older files of `src/` and `lab/` are still read only with `--thorough`.

| considered | why not |
| --- | --- |
| Asking git which files are new | A shallow clone lacks the commit, and an unpacked tree has no git at all. So the older files are a committed list, which may only shrink. A renamed file counts as new. |
| A list of the new files | Whoever forgot to add a file would get no check, and no warning. |
| Ruff | Debian 12 lacks it, and flake8 is there. |
| Debian's ESLint | It is version 6, and Debian has no TypeScript plugin for it. The versions from npm work under its Node.js 18. |

**What went wrong.** clang-tidy failed on every header. It infers a header's command from a neighbour's, and then took the flags of `ExtraArgs` for names of files.
The planted errors hid that, since they were meant to fail anyway. The test now has a sound header too, and the flags come first.
