!> The lower bounds of the arrays in a checkpoint.
!>
!> Standard Fortran shows a procedure the bounds of an allocatable or pointer argument only, and a
!> generic cannot have both such a procedure and one for other arrays. So `tuplelog_add_allocatable`
!> stores bounds with every compiler.
!>
!> gfortran accepts such a generic if `name` is a `class(*)` in one of the two procedures, and calls
!> the last one in the interface block that accepts the arguments. So `tuplelog_add_variable` knows
!> the bounds of an allocatable or a pointer. It reads those of another array from its descriptor.
module tuplelog_bounds
  use, intrinsic :: iso_fortran_env, only: int64
  use tuplelog_c_api
  use tuplelog_calls
  use tuplelog_descriptors
  use tuplelog_errors
  implicit none
  private
  public :: create_bounds, forward_descriptor, forward_restore

  type, public :: array_bounds
    !> One of `tuplelog_bounds_*`.
    integer(c_int) :: state = tuplelog_bounds_unknown
    integer(int64) :: lower(4) = 1
  end type

contains

  type(array_bounds) function create_bounds(lower) result(bounds)
    integer(int64), intent(in) :: lower(:)
    bounds%state = tuplelog_bounds_known
    bounds%lower(:size(lower)) = lower
  end function

  subroutine copy_name(name, text)
    class(*), intent(in) :: name
    character(:), allocatable, intent(out) :: text
    select type (name)
    type is (character(*))
      text = trim(name)
    class default
      call stop_with_error("the name of a variable must be a character")
    end select
  end subroutine

  !> Calls `add_array`, whose third argument is the assumed-shape array that `descriptor` describes.
  !> That array is neither allocatable nor a pointer.
  subroutine forward_descriptor(add_array, rank, process, name, descriptor, stat)
    external :: add_array
    integer, intent(in) :: rank
    type(tuplelog_process), intent(inout) :: process
    class(*), intent(in) :: name
    type(gfortran_descriptor), intent(in) :: descriptor
    integer, intent(out), optional :: stat
    character(:), allocatable :: text
    call copy_name(name, text)
    if (check_span(descriptor, rank, 'variable "' // text // '"', stat)) &
      call add_array(process, text, descriptor, infer_bounds(descriptor, rank), stat)
  end subroutine

  !> Like `forward_descriptor`, for a procedure that gets no bounds.
  subroutine forward_restore(restore_array, rank, process, name, descriptor, stat)
    external :: restore_array
    integer, intent(in) :: rank
    type(tuplelog_process), intent(inout) :: process
    class(*), intent(in) :: name
    type(gfortran_descriptor), intent(in) :: descriptor
    integer, intent(out), optional :: stat
    character(:), allocatable :: text
    call copy_name(name, text)
    if (check_span(descriptor, rank, 'variable "' // text // '"', stat)) &
      call restore_array(process, text, descriptor, stat)
  end subroutine

  type(array_bounds) function infer_bounds(descriptor, rank) result(bounds)
    type(gfortran_descriptor), intent(in) :: descriptor
    integer, intent(in) :: rank
    integer(int64) :: extents(rank)
    integer :: i
    bounds = create_bounds(descriptor%dimensions(2, :rank))
    extents = descriptor%dimensions(3, :rank) - bounds%lower(:rank) + 1
    if (all(bounds%lower == 1)) then
      ! A section or an assumed-shape argument does not have the bounds of its array.
      bounds%state = tuplelog_bounds_none
    else if (all(bounds%lower(:rank) == 0) .or. (rank == 2 .and. product(extents) <= 1) .or. &
             any(descriptor%dimensions(1, :rank) /= [(product(extents(:i - 1)), i=1, rank)])) then
      ! The bounds of an expression start at 1, but the descriptor of its temporary starts at 0, or
      ! has those of the operand of `transpose`. A variable can look the same.
      bounds%state = tuplelog_bounds_unknown
    end if
  end function
end module
