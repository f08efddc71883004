# `tuple put` refused `-1.2e-5`, and dropped `--` and `-h`

**Found by** a model that tested the commands as a user, and did not write them.

**How it showed.** A script passed the output of `tuple take --field` to `tuple put`, and its job failed at the first small negative value.
`tuple put v -h` exited with 0 without a put, and `tuple put a -- b` put two fields.

**Cause.** clap's `allow_negative_numbers` knows neither a signed exponent nor a leading point.

**Fix.** One function moves the values of `tuple`, `record` and `progress` behind `--` before clap parses them, and refuses `--` and `--help`
after the first value. `allow_hyphen_values` would have made every option after a field into a field.

**Tests.** `every_negative_number_is_data` and `field_that_looks_like_an_option_is_passed_or_refused`.

**Later.** This fix caused [a regression](exec-checks-refuse-right-scripts.md), whose fix changed it.
