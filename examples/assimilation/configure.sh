#!/bin/sh
# Prints the namelist of member $1 in cycle $2. The forcing of member $UNSTABLE_RANK blows up from cycle 3.
forcing=8
if [ "$1" = "${UNSTABLE_RANK:-}" ] && [ "$2" -ge 3 ]; then forcing=1e6; fi
echo "&parameters seed = $(($1 + 1)), forcing = $forcing /"
