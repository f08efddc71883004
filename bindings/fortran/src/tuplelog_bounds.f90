!> The lower bounds of the arrays in a checkpoint.
!>
!> Standard Fortran shows a procedure the bounds of an allocatable argument only, and a generic cannot
!> choose by that attribute. So `tuplelog_add_allocatable` stores bounds with every compiler, and
!> `tuplelog_add_variable` reads them from the array descriptor of gfortran.
module tuplelog_bounds
  use, intrinsic :: iso_fortran_env, only: int64
  use tuplelog_c_api
  use tuplelog_calls
  implicit none
  private
  public :: forward_descriptor

  type, public :: array_bounds
    !> One of `tuplelog_bounds_*`.
    integer(c_int) :: state = tuplelog_bounds_unknown
    integer(int64) :: lower(4) = 1
  end type

  !> The layout of gfortran 8 and later. Each dimension is a stride, a lower and an upper bound.
  type, public :: gfortran_descriptor
    integer(int64) :: address, offset, element_length, type_word, span
    integer(int64) :: dimensions(3, 4)
  end type

contains

  !> Calls `add_array`, whose third argument is the assumed-shape array that `descriptor` describes.
  recursive subroutine forward_descriptor(add_array, rank, process, name, descriptor, stat)
    external :: add_array
    integer, intent(in) :: rank
    type(tuplelog_process), intent(inout) :: process
    character(*), intent(in) :: name
    type(gfortran_descriptor), intent(in), target :: descriptor
    integer, intent(out), optional :: stat
    type(array_bounds), target :: bounds
    integer(int64) :: extents(rank)
    logical :: may_be_temporary
    integer :: i
    bounds%lower(:rank) = descriptor%dimensions(2, :rank)
    extents = descriptor%dimensions(3, :rank) - bounds%lower(:rank) + 1
    ! The bounds of an expression start at 1, but the descriptor of its temporary is on the stack and
    ! starts at 0, or has those of the operand of `transpose`. A local variable can look the same.
    may_be_temporary = get_address(c_loc(descriptor)) > get_address(c_loc(bounds)) .and. &
      (all(bounds%lower(:rank) == 0) .or. (rank == 2 .and. product(extents) <= 1) .or. &
       any(descriptor%dimensions(1, :rank) /= [(product(extents(:i - 1)), i=1, rank)]))
    if (all(bounds%lower == 1)) then
      bounds%state = tuplelog_bounds_none
    else if (.not. may_be_temporary) then
      bounds%state = tuplelog_bounds_known
    end if
    call add_array(process, name, descriptor, bounds, stat)
  end subroutine

  integer(c_intptr_t) function get_address(pointer)
    type(c_ptr), intent(in) :: pointer
    get_address = transfer(pointer, get_address)
  end function
end module
