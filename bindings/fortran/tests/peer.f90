! Saves a checkpoint without waiting and sleeps. The next incarnation finishes only if it restores that.
program peer
  use, intrinsic :: iso_fortran_env, only: int8
  use tuplelog
  implicit none
  type(tuplelog_process) :: process
  integer(int8), allocatable :: checkpoint(:)

  call tuplelog_open(process)
  call tuplelog_restored_checkpoint(process, checkpoint)
  if (.not. allocated(checkpoint)) then
    call tuplelog_checkpoint(process, [1_int8, 2_int8])
    call execute_command_line("sleep 100")
  end if
  if (any(checkpoint /= [1_int8, 2_int8])) error stop "the checkpoint differs"
  deallocate (checkpoint)
  call tuplelog_finish(process)
end program
