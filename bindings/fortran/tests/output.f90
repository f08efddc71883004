! Prints, waits for the tuple ("continue"), prints, checkpoints and is killed.
program output
  use, intrinsic :: iso_c_binding, only: c_int
  use, intrinsic :: iso_fortran_env, only: int8
  use tuplelog
  implicit none
  interface
    integer(c_int) function raise_signal(signal) bind(c, name="raise")
      import :: c_int
      integer(c_int), value :: signal
    end function
  end interface
  type(tuplelog_process) :: process
  type(tuplelog_tuple) :: tuple
  integer(int8), allocatable :: checkpoint(:)

  print "(a)", "started"
  call tuplelog_open(process)
  call tuplelog_restored_checkpoint(process, checkpoint)
  if (.not. allocated(checkpoint)) then
    print "(a)", "waiting"
    call tuplelog_take(process, tuplelog_fields("continue"), tuple)
    print "(a)", "before the checkpoint"
    call tuplelog_checkpoint(process, [1_int8], wait=.true.)
    if (raise_signal(9_c_int) /= 0) error stop "cannot raise SIGKILL"
  end if
  deallocate (checkpoint)
  call tuplelog_finish(process)
end program
