# `restore_file` failed where the directory of the file was missing

**Found by** a model that investigated an observation of another model.

**How it showed.** A program called `restore_file("output/restart.bin")` first, and created `output/` at its first
write. Its first start worked, and its recovery on another machine failed every time.

**Cause.** Without a checkpoint, a missing directory was accepted. With one, the write needed it.

**Fix.** The restore creates the missing directories, also behind a symbolic link. It costs nothing.

**Test.** `restore_creates_the_directory_of_its_file`, in `tuplelog`.
