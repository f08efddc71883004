# A refused C or Fortran call had effects

Found by a model that tested the C and Fortran clients, and did not write them.

**How it showed.** A program added two variables, and its checkpoint was refused inside an exchange. After the exchange it
added a third and checkpointed. That checkpoint had only the third, and had replaced the good one.

**Cause.** The binding gave up its state before it knew that the call was accepted. It took the variables out of the
handle, and the error dropped them. Likewise a refused Fortran take deallocated its array, and a refused
`tuplelog_finish` closed the process.

**Fix.** The C library checks for an exchange before it takes the variables, for a checkpoint and for a suspension. That
was taken for the only refusal left, [wrongly](refusal-changed-arguments.md). Fortran returns from both
calls at once on an invalid argument.

**Cost.** None. A program that repeats a refused checkpoint must not add its variables again.

**Tests.** `refused_checkpoint_keeps_its_variables` and `refused_call_has_no_effect`, in `bindings/c/tests/installed/`.
