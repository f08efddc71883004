! Restores the directory "state", saves it again with one more file, and suspends.
program directory
  use tuplelog
  implicit none
  type(tuplelog_process) :: process
  logical :: is_restored
  integer :: unit, stat
  call tuplelog_open(process)
  call tuplelog_restore_directory(process, "state  ", is_restored)
  if (.not. is_restored) error stop "no directory is restored"
  open (newunit=unit, file="state/added", status="new")
  call tuplelog_checkpoint_directory(process, "state", stat=stat)
  if (stat /= tuplelog_status_invalid_argument) error stop "an open file is accepted"
  write (unit, '(a)') "text"
  close (unit)
  call tuplelog_checkpoint_directory(process, "state", wait=.true.)
  call tuplelog_suspend_directory(process, "state")
  error stop "suspend returned"
end program
