!> The array descriptors of gfortran.
!>
!> The `span` of a pointer to a component, as in `view => cells%height`, is the size of the derived
!> type. An assumed-shape dummy argument ignores it, and so has the wrong elements. But gfortran 12
!> leaves `span` undefined in an array that `a = reshape(...)` has allocated, and copies it from there
!> to pointers and `associate` names.
module tuplelog_descriptors
  use, intrinsic :: iso_c_binding, only: c_int, c_intptr_t, c_size_t
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use tuplelog_calls, only: tuplelog_process
  use tuplelog_collectives, only: tuplelog_group
  use tuplelog_errors
  use tuplelog_tuples, only: tuplelog_tuple
  implicit none
  private
  public :: has_component_span, check_span, forward_copy, forward_collective, forward_reduce

  !> The layout of gfortran 8 and later. Each dimension is a stride, a lower and an upper bound.
  type, public :: gfortran_descriptor
    integer(int64) :: address, offset, element_length, type_word, span
    integer(int64) :: dimensions(3, 4)
  end type

  interface
    integer(c_int) function c_getpagesize() bind(c, name="getpagesize")
      import
    end function

    integer(c_int) function c_msync(address, length, flags) bind(c, name="msync")
      import
      integer(c_intptr_t), value :: address
      integer(c_size_t), value :: length
      integer(c_int), value :: flags
    end function
  end interface

contains

  !> Returns whether the elements of `descriptor` can be the components of an array of a derived type
  !> with the size `span`. Otherwise `span` is the element length, or is undefined or irrelevant.
  logical function has_component_span(descriptor, rank)
    type(gfortran_descriptor), intent(in) :: descriptor
    integer, intent(in) :: rank
    real(real64), parameter :: max_array_bytes = 2.0_real64**47
    integer(int64), parameter :: complex_type = 4, derived_type = 5, class_type = 7
    integer(int64) :: steps(rank), first_address, last_address
    ! `view => cells%height` copies the type and the element length too, if `cells` has a descriptor.
    has_component_span = any(ibits(descriptor%type_word, 40, 8) == [complex_type, derived_type, class_type])
    if (has_component_span) return
    associate (span => descriptor%span, element_length => descriptor%element_length)
      if (span <= element_length .or. mod(span, max(element_length, 1_int64)) /= 0) return
      steps = descriptor%dimensions(3, :rank) - descriptor%dimensions(2, :rank)
      if (any(steps < 0) .or. all(steps == 0)) return
      steps = steps * descriptor%dimensions(1, :rank)
      if (real(span, real64) * real(sum(abs(steps)), real64) > max_array_bytes) return
      first_address = descriptor%address + span * sum(min(steps, 0_int64))
      last_address = descriptor%address + span * sum(max(steps, 0_int64))
    end associate
    has_component_span = is_mapped(first_address, last_address)
  end function

  !> `MS_ASYNC` has no effect on Linux, but fails if a page of the range is not mapped.
  logical function is_mapped(first_address, last_address)
    integer(int64), intent(in) :: first_address, last_address
    integer(c_int), parameter :: ms_async = 1
    integer(int64) :: page_address
    page_address = first_address - modulo(first_address, int(c_getpagesize(), int64))
    is_mapped = c_msync(page_address, last_address - page_address + 1, ms_async) == 0
  end function

  !> Refuses a section of a pointer to a component. An `associate` name with an undefined `span` can
  !> have the same descriptor, so `span` cannot serve as a stride.
  logical function check_span(descriptor, rank, subject, stat) result(is_accepted)
    type(gfortran_descriptor), intent(in) :: descriptor
    integer, intent(in) :: rank
    character(*), intent(in) :: subject
    integer, intent(out), optional :: stat
    is_accepted = .not. has_component_span(descriptor, rank)
    if (.not. is_accepted) call reject_argument(subject // ' may be a section of a pointer to a ' // &
      'component, which gfortran passes with the wrong stride; pass a pointer or a copy', stat)
  end function

  integer function convert_integer(value, name)
    class(*), intent(in) :: value
    character(*), intent(in) :: name
    convert_integer = 0
    select type (value)
    type is (integer)
      convert_integer = value
    class default
      call stop_with_error(name // " must be a default integer")
    end select
  end function

  !> Calls `copy_field`, whose third argument is the assumed-shape array that `descriptor` describes.
  subroutine forward_copy(copy_field, rank, tuple, index, descriptor, stat)
    external :: copy_field
    integer, intent(in) :: rank
    type(tuplelog_tuple), intent(in), target :: tuple
    class(*), intent(in) :: index
    type(gfortran_descriptor), intent(in) :: descriptor
    integer, intent(out), optional :: stat
    if (check_span(descriptor, rank, "array", stat)) &
      call copy_field(tuple, convert_integer(index, "index"), descriptor, stat)
  end subroutine

  !> Like `forward_copy`, for a collective whose `argument` is its root or its operation.
  subroutine forward_collective(collective, rank, process, descriptor, argument, group, stat)
    external :: collective
    integer, intent(in) :: rank
    type(tuplelog_process), intent(inout) :: process
    type(gfortran_descriptor), intent(in) :: descriptor
    class(*), intent(in) :: argument
    type(tuplelog_group), intent(in), optional :: group
    integer, intent(out), optional :: stat
    if (check_span(descriptor, rank, "array", stat)) &
      call collective(process, descriptor, convert_integer(argument, "root or operation"), group, stat)
  end subroutine

  subroutine forward_reduce(reduce_array, rank, process, descriptor, operation, root, group, stat)
    external :: reduce_array
    integer, intent(in) :: rank, root
    type(tuplelog_process), intent(inout) :: process
    type(gfortran_descriptor), intent(in) :: descriptor
    class(*), intent(in) :: operation
    type(tuplelog_group), intent(in), optional :: group
    integer, intent(out), optional :: stat
    if (check_span(descriptor, rank, "array", stat)) &
      call reduce_array(process, descriptor, convert_integer(operation, "operation"), root, group, stat)
  end subroutine
end module
