! A call site of each function that returns a string. Threads must share no variable in it.
subroutine get_strings(process, path, message)
  use tuplelog
  implicit none
  type(tuplelog_process), intent(in) :: process
  character(*), intent(out) :: path, message
  path = tuplelog_restart_path(process)
  message = tuplelog_last_error()
end subroutine
