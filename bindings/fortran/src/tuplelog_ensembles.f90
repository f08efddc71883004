!> The calls that follow the membership of an elastic group, and the report of the model time.
module tuplelog_ensembles
  use, intrinsic :: iso_fortran_env, only: real64
  use tuplelog_c_api
  use tuplelog_calls
  use tuplelog_errors
  use tuplelog_tuples
  implicit none
  private
  public :: tuplelog_update_members, tuplelog_list_members, tuplelog_take_from, tuplelog_read_from
  public :: tuplelog_report_progress

  abstract interface
    integer(c_int) function c_sender_call(process, sender, fields, field_count, matches) bind(c)
      import
      type(c_ptr), value :: process, sender
      type(c_field), intent(in) :: fields(*)
      integer(c_size_t), value :: field_count
      type(c_matches), intent(out) :: matches
    end function
  end interface

  procedure(c_sender_call), bind(c, name="tuplelog_take_from") :: c_take_from
  procedure(c_sender_call), bind(c, name="tuplelog_read_from") :: c_read_from

  interface
    integer(c_int) function c_update_members(process, matches) bind(c, name="tuplelog_update_members")
      import
      type(c_ptr), value :: process
      type(c_matches), intent(out) :: matches
    end function

    integer(c_int) function c_list_members(process, group, matches) bind(c, name="tuplelog_list_members")
      import
      type(c_ptr), value :: process, group
      type(c_matches), intent(out) :: matches
    end function

    integer(c_int) function c_report_progress(process, model_time, end_time, unit) &
        bind(c, name="tuplelog_report_progress")
      import
      type(c_ptr), value :: process, unit
      real(c_double), value :: model_time, end_time
    end function
  end interface

contains

  !> Waits until every member of the elastic group has called it or has ended. `ranks` are the members
  !> from now on. A worker whose rank is not among them should finish.
  subroutine tuplelog_update_members(process, ranks, stat)
    type(tuplelog_process), intent(inout) :: process
    integer, allocatable, intent(inout) :: ranks(:)
    integer, intent(out), optional :: stat
    type(c_matches) :: matches
    call report_status(c_update_members(get_handle(process), matches), stat)
    call copy_ranks(matches, ranks, stat)
  end subroutine

  !> Returns the active ranks of the elastic group `group`, and waits for no member. The answer is logged.
  subroutine tuplelog_list_members(process, group, ranks, stat)
    type(tuplelog_process), intent(inout) :: process
    character(*), intent(in) :: group
    integer, allocatable, intent(inout) :: ranks(:)
    integer, intent(out), optional :: stat
    type(c_string), target :: storage
    type(c_matches) :: matches
    call report_status(c_list_members(get_handle(process), convert_string(group, storage), matches), stat)
    call copy_ranks(matches, ranks, stat)
  end subroutine

  subroutine copy_ranks(matches, ranks, stat)
    use tuplelog_int64_arrays, only: tuplelog_get
    type(c_matches), intent(inout) :: matches
    integer, allocatable, intent(inout) :: ranks(:)
    integer, intent(in), optional :: stat
    integer(c_int64_t), allocatable :: values(:)
    type(tuplelog_tuple) :: tuple
    if (is_refused(stat)) return
    if (allocated(ranks)) deallocate (ranks)
    call copy_match(matches, tuple)
    if (tuplelog_field_count(tuple) == 0) return
    call tuplelog_get(tuple, 1, values)
    allocate (ranks(size(values)))
    ranks(:) = int(values)
  end subroutine

  !> Like `tuplelog_take`, but `tuple` has no fields once the member `sender` of an elastic group has been
  !> retired or has finished, and the space has no match.
  subroutine tuplelog_take_from(process, sender, template, tuple, stat)
    type(tuplelog_process), intent(inout) :: process
    character(*), intent(in) :: sender
    type(tuplelog_tuple), intent(in) :: template
    type(tuplelog_tuple), intent(inout) :: tuple
    integer, intent(out), optional :: stat
    call match_from(c_take_from, process, sender, template, tuple, stat)
  end subroutine

  !> Like `tuplelog_take_from`, but the tuple stays in the space.
  subroutine tuplelog_read_from(process, sender, template, tuple, stat)
    type(tuplelog_process), intent(inout) :: process
    character(*), intent(in) :: sender
    type(tuplelog_tuple), intent(in) :: template
    type(tuplelog_tuple), intent(inout) :: tuple
    integer, intent(out), optional :: stat
    call match_from(c_read_from, process, sender, template, tuple, stat)
  end subroutine

  subroutine match_from(operation, process, sender, template, tuple, stat)
    procedure(c_sender_call) :: operation
    type(tuplelog_process), intent(inout) :: process
    character(*), intent(in) :: sender
    type(tuplelog_tuple), intent(in), target :: template
    type(tuplelog_tuple), intent(inout) :: tuple
    integer, intent(out), optional :: stat
    type(c_string), target :: storage
    type(c_matches) :: matches
    integer(c_size_t) :: field_count
    integer(c_int) :: status
    field_count = tuplelog_field_count(template)
    status = operation(get_handle(process), convert_string(sender, storage), view_fields(template), &
      field_count, matches)
    call report_status(status, stat)
    call copy_match(matches, tuple, stat)
  end subroutine

  !> Tells `tuplelog status` that the model is at `model_time`, and ends at `end_time`, both in `unit`. It
  !> does not wait, and is not logged.
  subroutine tuplelog_report_progress(process, model_time, end_time, unit, stat)
    type(tuplelog_process), intent(in) :: process
    real(real64), intent(in) :: model_time, end_time
    character(*), intent(in), optional :: unit
    integer, intent(out), optional :: stat
    type(c_string), target :: storage
    type(c_ptr) :: c_unit
    c_unit = convert_string("", storage)
    if (present(unit)) c_unit = convert_string(unit, storage)
    call report_status(c_report_progress(get_handle(process), model_time, end_time, c_unit), stat)
  end subroutine
end module
