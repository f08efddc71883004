!> Files, and slices of arrays.
module tuplelog_transfers
  use, intrinsic :: iso_fortran_env, only: real64
  use tuplelog_c_api
  use tuplelog_calls
  use tuplelog_errors
  use tuplelog_tuples
  implicit none
  private
  public :: tuplelog_put_file, tuplelog_take_file, tuplelog_read_file, tuplelog_read_slice

  type, bind(c) :: c_range
    integer(c_int64_t) :: start, count, step
  end type

  abstract interface
    integer(c_int) function c_file_call(process, fields, field_count, path, timeout, matches) bind(c)
      import
      type(c_ptr), value :: process, path
      type(c_field), intent(in) :: fields(*)
      integer(c_size_t), value :: field_count
      real(c_double), value :: timeout
      type(c_matches), intent(out) :: matches
    end function
  end interface

  procedure(c_file_call), bind(c, name="tuplelog_take_file") :: c_take_file
  procedure(c_file_call), bind(c, name="tuplelog_read_file") :: c_read_file

  interface
    integer(c_int) function c_put_file(process, fields, field_count, path) bind(c, name="tuplelog_put_file")
      import
      type(c_ptr), value :: process, path
      type(c_field), intent(in) :: fields(*)
      integer(c_size_t), value :: field_count
    end function

    integer(c_int) function c_read_slice(process, fields, field_count, ranges, range_count, timeout, matches) &
        bind(c, name="tuplelog_read_slice")
      import
      type(c_ptr), value :: process
      type(c_field), intent(in) :: fields(*)
      integer(c_size_t), value :: field_count, range_count
      type(c_range), intent(in) :: ranges(*)
      real(c_double), value :: timeout
      type(c_matches), intent(out) :: matches
    end function
  end interface

contains

  !> Puts the tuple of `fields` and one more: the bytes of the closed file `path`, of any length.
  subroutine tuplelog_put_file(process, fields, path, stat)
    type(tuplelog_process), intent(inout) :: process
    type(tuplelog_tuple), intent(in), target :: fields
    character(*), intent(in) :: path
    integer, intent(out), optional :: stat
    type(c_string), target :: storage
    call report_status(c_put_file(get_handle(process), view_fields(fields), count_fields(fields), &
      convert_string(path, storage)), stat)
  end subroutine

  !> Takes a tuple whose fields match `template`, and are followed by bytes. Replaces the file `path`
  !> with those, atomically. `tuple` gets the other fields, and has none after `timeout` seconds.
  subroutine tuplelog_take_file(process, template, path, tuple, timeout, stat)
    type(tuplelog_process), intent(inout) :: process
    type(tuplelog_tuple), intent(in) :: template
    character(*), intent(in) :: path
    type(tuplelog_tuple), intent(inout) :: tuple
    real(real64), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    call match_file(c_take_file, process, template, path, tuple, timeout, stat)
  end subroutine

  !> Like `tuplelog_take_file`, but the tuple stays in the space.
  subroutine tuplelog_read_file(process, template, path, tuple, timeout, stat)
    type(tuplelog_process), intent(inout) :: process
    type(tuplelog_tuple), intent(in) :: template
    character(*), intent(in) :: path
    type(tuplelog_tuple), intent(inout) :: tuple
    real(real64), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    call match_file(c_read_file, process, template, path, tuple, timeout, stat)
  end subroutine

  !> Like `tuplelog_read`, but reduces each field that `tuplelog_any_array` matches to the section
  !> `(lower(1):upper(1):step(1), ...)`, counted from 1. Only the chunks that it needs are downloaded.
  subroutine tuplelog_read_slice(process, template, lower, upper, tuple, step, timeout, stat)
    type(tuplelog_process), intent(inout) :: process
    type(tuplelog_tuple), intent(in), target :: template
    integer, intent(in) :: lower(:), upper(:)
    type(tuplelog_tuple), intent(inout) :: tuple
    integer, intent(in), optional :: step(:)
    real(real64), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    integer(c_int64_t), allocatable :: steps(:)
    type(c_range) :: ranges(size(lower))
    type(c_matches) :: matches
    allocate (steps(size(lower)), source=1_c_int64_t)
    if (present(step)) steps = step
    if (size(upper) /= size(lower) .or. size(steps) /= size(lower)) then
      call reject_argument("lower, upper and step must have the same size", stat)
    else if (any(lower < 1) .or. any(steps < 1)) then
      call reject_argument("each element of lower and step must be at least 1", stat)
    else
      ranges%start = lower - 1
      ranges%count = max((steps + upper - lower) / steps, 0_c_int64_t)
      ranges%step = steps
      call report_status(c_read_slice(get_handle(process), view_fields(template), count_fields(template), &
        ranges, size(ranges, kind=c_size_t), convert_timeout(timeout), matches), stat)
      call copy_match(matches, tuple, stat)
    end if
  end subroutine

  subroutine match_file(operation, process, template, path, tuple, timeout, stat)
    procedure(c_file_call) :: operation
    type(tuplelog_process), intent(inout) :: process
    type(tuplelog_tuple), intent(in), target :: template
    character(*), intent(in) :: path
    type(tuplelog_tuple), intent(inout) :: tuple
    real(real64), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    type(c_string), target :: storage
    type(c_matches) :: matches
    call report_status(operation(get_handle(process), view_fields(template), count_fields(template), &
      convert_string(path, storage), convert_timeout(timeout), matches), stat)
    call copy_match(matches, tuple, stat)
  end subroutine

  integer(c_size_t) function count_fields(tuple)
    type(tuplelog_tuple), intent(in) :: tuple
    count_fields = tuplelog_field_count(tuple)
  end function

  real(c_double) function convert_timeout(timeout)
    real(real64), intent(in), optional :: timeout
    convert_timeout = huge(convert_timeout)
    if (present(timeout)) convert_timeout = timeout
  end function
end module
