!> Reports errors as Fortran does: in an optional `stat`, or else by stopping the program.
module tuplelog_errors
  use, intrinsic :: iso_fortran_env, only: error_unit
  use tuplelog_c_api
  implicit none
  private
  public :: tuplelog_last_error, report_status, reject_argument, copy_c_string, stop_with_error

contains

  !> Returns the message of the last error on this thread.
  function tuplelog_last_error() result(message)
    character(:), allocatable :: message
    message = copy_c_string(c_last_error())
  end function

  function copy_c_string(address) result(text)
    type(c_ptr), intent(in) :: address
    character(:), allocatable :: text
    character(kind=c_char), pointer :: characters(:)
    call c_f_pointer(address, characters, [c_strlen(address)])
    allocate (character(size(characters)) :: text)
    text = transfer(characters, text)
  end function

  subroutine reject_argument(message, stat)
    character(*), intent(in) :: message
    integer, intent(out), optional :: stat
    call report_status(c_reject_argument(message // c_null_char), stat)
  end subroutine

  subroutine report_status(status, stat)
    integer(c_int), intent(in) :: status
    integer, intent(out), optional :: stat
    if (present(stat)) then
      stat = status
    else if (status /= tuplelog_status_ok) then
      call stop_with_error(tuplelog_last_error())
    end if
  end subroutine

  subroutine stop_with_error(message)
    character(*), intent(in) :: message
    write (error_unit, '(2a)') "tuplelog: ", message
    flush (error_unit)
    error stop 1
  end subroutine
end module
