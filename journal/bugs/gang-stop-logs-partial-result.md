# A stopping agent signalled only its own ranks of a gang, and the script logged a partial forecast

**Found by** a model that tested unmodified models, and did not write the code.

**How it showed.** The agent of the second machine got SIGTERM. The model ended cleanly after 11 of 50 steps, `mpiexec` exited with 0, and the script on the first machine put that result and saved a checkpoint.

**Cause.** The shim signalled its descendants at once, and the first machine could make calls until that shim had reported its exit.

**Fix.** The shim first [fences](../stop-signals.md#the-fence) the gang, with the exchange that follows the failure of a stream. A worker with one stream now checks that fence too. The other machines report a failure, which the
exit `Stopped` of this one overrides, so the shims need no new message.

**Cost.** If a machine does not answer, the ranks get SIGKILL after 5 s and no SIGTERM.

**Test.** `test_gang_is_fenced_before_a_stop_reaches_its_second_machine`.
