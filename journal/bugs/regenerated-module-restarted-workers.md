# Members that generated the same module failed once

**Found by** a model that tested the [pin of late imports](program-changed-after-open.md), and did not write it. No release had the bug.

**How it showed.** Each of 4 members wrote one module with constant contents, imported it, and computed. 3 or 4 of them were restarted.

**Cause.** The module is hashed at the next call. By then another member had replaced it, so its change time was later than the import, and the loaded version was unknown.

**Fix.** The finder keeps the contents of a source file that is under an hour old. A newer file with the same digest is the loaded version. Each import after `open` searches its path twice for that.

**Test.** `test_module_may_be_written_again_between_its_import_and_the_next_call` in `bindings/python/tests/test_program.py`.
