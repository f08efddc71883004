# `take_file` replaced a symbolic link that it could not resolve

**Found by** a model that tested it with unmodified models, and did not write it.

**How it showed.** A script took its increment through a link to a missing file in the state directory. The data landed outside that directory, so a crash lost
it. As root, `--file /dev/stdout` replaced that link of the machine.

**Cause.** `NotFound` from `canonicalize` was taken for a missing entry.

**Fix.** `resolve_destination` follows every link, as `restore_file` does. It refuses anything but a regular or missing file, and any link in `/proc`: `--file
/dev/stdout >> log` would replace the log. `publish` applies the same check, and still replaces an ordinary link as `mv` does.

**Cost.** `--file /dev/stdout > FILE` worked, and is now refused.

**Test.** `test_download_follows_every_link_or_refuses_it_before_the_take` and `test_publish_replaces_no_special_file`.
