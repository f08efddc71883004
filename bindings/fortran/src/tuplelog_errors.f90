!> Reports errors as Fortran does: in an optional `stat`, or else by stopping the program.
module tuplelog_errors
  use, intrinsic :: iso_fortran_env, only: error_unit
  use tuplelog_c_api
  implicit none
  private
  public :: tuplelog_last_error, report_status, reject_argument, stop_with_error
  public :: copy_c_string, is_in_io_statement, is_refused

  interface
    integer(c_intptr_t) function c_uselocale(locale) bind(c, name="uselocale")
      import
      integer(c_intptr_t), value :: locale
    end function

    integer(c_intptr_t) function c_write(descriptor, text, length) bind(c, name="write")
      import
      integer(c_int), value :: descriptor
      character(kind=c_char), intent(in) :: text(*)
      integer(c_size_t), value :: length
    end function
  end interface

contains

  pure integer function measure_last_error()
    measure_last_error = int(c_strlen(c_last_error()))
  end function

  !> Returns the message of the last error on this thread.
  function tuplelog_last_error() result(message)
    ! gfortran keeps the deferred length of a result in a static variable, which threads share.
    character(measure_last_error()) :: message
    call copy_c_string(c_last_error(), message)
  end function

  !> `text` has the length of the string at `address`.
  subroutine copy_c_string(address, text)
    type(c_ptr), intent(in) :: address
    character(*), intent(out) :: text
    character(kind=c_char), pointer :: characters(:)
    call c_f_pointer(address, characters, [len(text)])
    text = transfer(characters, text)
  end subroutine

  !> Returns whether the caller may be a function in the list of a formatted `print` or `write`, which
  !> has locked its unit. libgfortran gives the thread a locale of its own during such a statement.
  logical function is_in_io_statement()
    integer(c_intptr_t), parameter :: global_locale = -1
    is_in_io_statement = c_uselocale(0_c_intptr_t) /= global_locale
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

  !> Returns whether the call that has set `stat` had no effect, so that its arguments must keep their values.
  logical function is_refused(stat)
    integer, intent(in), optional :: stat
    is_refused = present(stat)
    if (is_refused) is_refused = stat == tuplelog_status_invalid_argument .or. &
                                 stat == tuplelog_status_membership_changed
  end function

  subroutine stop_with_error(message)
    character(*), intent(in) :: message
    character(:), allocatable :: line
    integer(c_intptr_t) :: ignored_length
    line = "tuplelog: " // message
    if (is_in_io_statement()) then
      ignored_length = c_write(2_c_int, line // new_line(line), len(line, c_size_t) + 1)
    else
      write (error_unit, '(a)') line
      flush (error_unit)
    end if
    error stop 1
  end subroutine
end module
