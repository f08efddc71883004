# The launch command took a read error for the end of its input

**Found by** a model that tested the system against reports of other projects, and did not write it.

**How it showed.** With a non-blocking pipe as its input, `cat > input.nml` got the first line only, and the job exited with 0.

**Cause.** `read_piece` discarded every error, and an empty piece is the end of the input.

**Fix.** `EAGAIN` waits until the input is readable. Any other error ends the command with 255.

**Cost.** None.

**Test.** `test_launch_command_delivers_all_its_input_or_fails`.
