  ! The body of the module for the arrays of ELEMENT.
  use, intrinsic :: iso_fortran_env, only: int8, int32, int64, real32, real64
  use tuplelog_bounds
  use tuplelog_c_api
  use tuplelog_calls
  use tuplelog_checkpoints
  use tuplelog_collectives
  use tuplelog_descriptors
  use tuplelog_errors
  use tuplelog_tuples
  implicit none
  private
  public :: tuplelog_add, tuplelog_get, tuplelog_put, tuplelog_take, tuplelog_read
  public :: tuplelog_copy_array, tuplelog_broadcast, tuplelog_allreduce, tuplelog_reduce
  public :: tuplelog_add_variable, tuplelog_restore_variable, tuplelog_restore_allocatable
  public :: tuplelog_add_allocatable
  public :: add_bounded_rank1, add_bounded_rank2, add_bounded_rank3, add_bounded_rank4
  public :: restore_variable_rank1, restore_variable_rank2
  public :: restore_variable_rank3, restore_variable_rank4

  interface tuplelog_get
    module procedure get_rank1, get_rank2, get_rank3, get_rank4
  end interface

  interface tuplelog_take
    module procedure take_rank1, take_rank2, take_rank3, take_rank4
  end interface

  interface tuplelog_read
    module procedure read_rank1, read_rank2, read_rank3, read_rank4
  end interface

#ifdef __GFORTRAN__
#define RANK 1
#define DIMENSIONS :
#include "rank_interfaces.inc"
#define RANK 2
#define DIMENSIONS :, :
#include "rank_interfaces.inc"
#define RANK 3
#define DIMENSIONS :, :, :
#include "rank_interfaces.inc"
#define RANK 4
#define DIMENSIONS :, :, :, :
#include "rank_interfaces.inc"
#else
  interface tuplelog_add
    module procedure add_rank1, add_rank2, add_rank3, add_rank4
  end interface

  interface tuplelog_put
    module procedure put_rank1, put_rank2, put_rank3, put_rank4
  end interface

  interface tuplelog_copy_array
    module procedure copy_field_rank1, copy_field_rank2
    module procedure copy_field_rank3, copy_field_rank4
  end interface

  interface tuplelog_broadcast
    module procedure broadcast_rank1, broadcast_rank2
    module procedure broadcast_rank3, broadcast_rank4
  end interface

  interface tuplelog_allreduce
    module procedure allreduce_rank1, allreduce_rank2
    module procedure allreduce_rank3, allreduce_rank4
  end interface

  interface tuplelog_reduce
    module procedure reduce_rank1, reduce_rank2, reduce_rank3, reduce_rank4
  end interface
#endif

  interface tuplelog_add_allocatable
    module procedure add_allocatable_rank1, add_allocatable_rank2
    module procedure add_allocatable_rank3, add_allocatable_rank4
  end interface

  ! The order of the specific procedures matters here and in the next generic; see tuplelog_bounds.f90.
  interface tuplelog_add_variable
#ifdef __GFORTRAN__
    subroutine ADD_BY_DESCRIPTOR(1)(process, name, array, stat)
      import
      type(tuplelog_process), intent(inout) :: process
      class(*), intent(in) :: name
      ELEMENT, intent(in) :: array(:)
      integer, intent(out), optional :: stat
    end subroutine
    subroutine ADD_BY_DESCRIPTOR(2)(process, name, array, stat)
      import
      type(tuplelog_process), intent(inout) :: process
      class(*), intent(in) :: name
      ELEMENT, intent(in) :: array(:, :)
      integer, intent(out), optional :: stat
    end subroutine
    subroutine ADD_BY_DESCRIPTOR(3)(process, name, array, stat)
      import
      type(tuplelog_process), intent(inout) :: process
      class(*), intent(in) :: name
      ELEMENT, intent(in) :: array(:, :, :)
      integer, intent(out), optional :: stat
    end subroutine
    subroutine ADD_BY_DESCRIPTOR(4)(process, name, array, stat)
      import
      type(tuplelog_process), intent(inout) :: process
      class(*), intent(in) :: name
      ELEMENT, intent(in) :: array(:, :, :, :)
      integer, intent(out), optional :: stat
    end subroutine
    module procedure add_allocatable_rank1, add_allocatable_rank2
    module procedure add_allocatable_rank3, add_allocatable_rank4
    module procedure add_pointer_rank1, add_pointer_rank2, add_pointer_rank3, add_pointer_rank4
#else
    module procedure add_variable_rank1, add_variable_rank2
    module procedure add_variable_rank3, add_variable_rank4
#endif
  end interface

  interface tuplelog_restore_variable
#ifdef __GFORTRAN__
    subroutine RESTORE_BY_DESCRIPTOR(1)(process, name, array, stat)
      import
      type(tuplelog_process), intent(inout) :: process
      class(*), intent(in) :: name
      ELEMENT, intent(inout) :: array(:)
      integer, intent(out), optional :: stat
    end subroutine
    subroutine RESTORE_BY_DESCRIPTOR(2)(process, name, array, stat)
      import
      type(tuplelog_process), intent(inout) :: process
      class(*), intent(in) :: name
      ELEMENT, intent(inout) :: array(:, :)
      integer, intent(out), optional :: stat
    end subroutine
    subroutine RESTORE_BY_DESCRIPTOR(3)(process, name, array, stat)
      import
      type(tuplelog_process), intent(inout) :: process
      class(*), intent(in) :: name
      ELEMENT, intent(inout) :: array(:, :, :)
      integer, intent(out), optional :: stat
    end subroutine
    subroutine RESTORE_BY_DESCRIPTOR(4)(process, name, array, stat)
      import
      type(tuplelog_process), intent(inout) :: process
      class(*), intent(in) :: name
      ELEMENT, intent(inout) :: array(:, :, :, :)
      integer, intent(out), optional :: stat
    end subroutine
    module procedure restore_allocated_rank1, restore_allocated_rank2
    module procedure restore_allocated_rank3, restore_allocated_rank4
    module procedure restore_pointer_rank1, restore_pointer_rank2
    module procedure restore_pointer_rank3, restore_pointer_rank4
#else
    module procedure restore_variable_rank1, restore_variable_rank2
    module procedure restore_variable_rank3, restore_variable_rank4
#endif
  end interface

  interface tuplelog_restore_allocatable
    module procedure restore_allocatable_rank1, restore_allocatable_rank2
    module procedure restore_allocatable_rank3, restore_allocatable_rank4
  end interface

  ! The size of a logical and the bits of `.true.` depend on the compiler, so it is stored as 0 or 1.
#ifdef IS_LOGICAL
#define STORED_ELEMENT integer(int8)
#else
#define STORED_ELEMENT ELEMENT
#endif

contains

  !> Returns a field that borrows `elements` and `extents`.
  type(c_field) function view_array(elements, extents)
    integer(int64), intent(in), contiguous, target :: extents(:)
    STORED_ELEMENT, intent(in), target :: elements(product(extents))
    view_array = c_field(tuplelog_type_array, element_type=ELEMENT_CODE, &
                         order=tuplelog_order_column_major, &
                         length=product(extents) * (storage_size(elements) / 8), &
                         shape=c_loc(extents), rank=size(extents))
    if (view_array%length > 0) view_array%data = c_loc(elements)
  end function

  !> Returns the shape of `field` if it has `rank` dimensions, and otherwise zeros.
  function get_extents(field, rank) result(extents)
    type(c_field), intent(in) :: field
    integer, intent(in) :: rank
    integer(int64) :: extents(rank)
    integer(int64), pointer :: stored_extents(:)
    extents = 0
    if (field%rank /= rank) return
    call c_f_pointer(field%shape, stored_extents, [rank])
    extents = stored_extents
  end function

  !> Copies `field` to `elements` in column-major order, and returns the status.
  integer(c_int) function copy_elements(field, elements, extents)
    type(c_field), intent(in) :: field
    integer(int64), intent(in) :: extents(:)
    STORED_ELEMENT, intent(inout), target :: elements(product(extents))
    type(c_ptr) :: destination
    destination = c_null_ptr
    if (product(extents) > 0) destination = c_loc(elements)
    copy_elements = c_copy_array(field, ELEMENT_CODE, tuplelog_order_column_major, extents, &
                                 size(extents, kind=c_size_t), destination)
  end function

  !> Copies `field` to `elements`, which stay unchanged if it has another type or shape.
  subroutine fill_elements(field, elements, extents, stat)
    type(c_field), intent(in) :: field
    integer(int64), intent(in) :: extents(:)
    ELEMENT, intent(inout) :: elements(product(extents))
    integer, intent(out), optional :: stat
    integer(c_int) :: status
#ifdef IS_LOGICAL
    integer(int8), allocatable :: stored(:)
    allocate (stored(product(extents)))
    status = copy_elements(field, stored, extents)
    if (status == tuplelog_status_ok) elements = stored /= 0
#else
    status = copy_elements(field, elements, extents)
#endif
    call report_status(status, stat)
  end subroutine

  !> Copies the one field in `matches` to `elements`, and frees it. After a failed call it changes
  !> nothing.
  subroutine copy_only_array(matches, elements, extents, stat)
    type(c_matches), intent(inout) :: matches
    integer(int64), intent(in) :: extents(:)
    ELEMENT, intent(inout) :: elements(product(extents))
    integer, intent(inout), optional :: stat
    type(c_field), pointer :: fields(:)
    if (matches%tuple_count == 0) return
    fields => view_match(matches, 1)
    call fill_elements(fields(1), elements, extents, stat)
    call c_free_matches(matches)
  end subroutine

  !> Returns a field that borrows `extents`, and `elements` or their stored form in `storage`.
  type(c_field) function view_elements(elements, extents, storage)
    integer(int64), intent(in), contiguous, target :: extents(:)
    ELEMENT, intent(in), target :: elements(product(extents))
    integer(int8), allocatable, intent(out), target :: storage(:)
#ifdef IS_LOGICAL
    storage = merge(1_int8, 0_int8, elements)
    view_elements = view_array(storage, extents)
#else
    allocate (storage(0))
    view_elements = view_array(elements, extents)
#endif
  end function

  subroutine append_elements(tuple, elements, extents)
    type(tuplelog_tuple), intent(inout) :: tuple
    integer(int64), intent(in), contiguous, target :: extents(:)
    ELEMENT, intent(in), target :: elements(product(extents))
    integer(int8), allocatable, target :: storage(:)
    call append_field(tuple, view_elements(elements, extents, storage))
  end subroutine

  subroutine put_elements(process, key, elements, extents, stat)
    type(tuplelog_process), intent(inout) :: process
    type(tuplelog_tuple), intent(in), target :: key
    integer(int64), intent(in), contiguous, target :: extents(:)
    ELEMENT, intent(in), target :: elements(product(extents))
    integer, intent(out), optional :: stat
    integer(int8), allocatable, target :: storage(:)
    type(c_field) :: field
    field = view_elements(elements, extents, storage)
    call put_fields(process, [view_fields(key), field], stat)
  end subroutine

  !> Replaces `elements` with the result of `collective`, whose root or operation is in `arguments`.
  subroutine run_collective(collective, process, elements, extents, arguments, group, stat)
    procedure(broadcast_field) :: collective
    type(tuplelog_process), intent(inout) :: process
    integer(int64), intent(in), contiguous, target :: extents(:)
    ELEMENT, intent(inout), target :: elements(product(extents))
    integer, intent(in) :: arguments(:)
    type(tuplelog_group), intent(in), optional :: group
    integer, intent(out), optional :: stat
    integer(int8), allocatable, target :: storage(:)
    type(c_matches) :: matches
    type(c_field) :: field
    field = view_elements(elements, extents, storage)
    call expect_result(process, field)
    call collective(process, field, arguments, matches, group, stat)
    if (matches%tuple_count == 0) return
    call copy_only_array(matches, elements, extents, stat)
    call close_after_failed_copy(process, tuplelog_status_collective, stat)
  end subroutine

  subroutine add_variable_elements(process, name, elements, extents, bounds, stat)
    type(tuplelog_process), intent(inout) :: process
    character(*), intent(in) :: name
    integer(int64), intent(in), contiguous, target :: extents(:)
    ELEMENT, intent(in), target :: elements(product(extents))
    type(array_bounds), intent(in) :: bounds
    integer, intent(out), optional :: stat
    integer(int8), allocatable, target :: storage(:)
    call add_array_field(process, name, view_elements(elements, extents, storage), bounds, stat)
  end subroutine

#define RANK 1
#define DIMENSIONS :
#define EXTENTS extents(1)
#define RANGES l(1):u(1)
#define ADD_ARRAY add_rank1
#define GET_ARRAY get_rank1
#define PUT_ARRAY put_rank1
#define TAKE_ARRAY take_rank1
#define READ_ARRAY read_rank1
#define MATCH_ARRAY match_rank1
#define COPY_ARRAY copy_rank1
#define COPY_FIELD copy_field_rank1
#define BROADCAST_ARRAY broadcast_rank1
#define ALLREDUCE_ARRAY allreduce_rank1
#define REDUCE_ARRAY reduce_rank1
#define ADD_VARIABLE add_variable_rank1
#define ADD_ALLOCATABLE add_allocatable_rank1
#define ADD_POINTER add_pointer_rank1
#define ADD_BOUNDED add_bounded_rank1
#define RESTORE_VARIABLE restore_variable_rank1
#define RESTORE_ALLOCATABLE restore_allocatable_rank1
#define RESTORE_ALLOCATED restore_allocated_rank1
#define RESTORE_POINTER restore_pointer_rank1
#include "rank.inc"

#define RANK 2
#define DIMENSIONS :, :
#define EXTENTS extents(1), extents(2)
#define RANGES l(1):u(1), l(2):u(2)
#define ADD_ARRAY add_rank2
#define GET_ARRAY get_rank2
#define PUT_ARRAY put_rank2
#define TAKE_ARRAY take_rank2
#define READ_ARRAY read_rank2
#define MATCH_ARRAY match_rank2
#define COPY_ARRAY copy_rank2
#define COPY_FIELD copy_field_rank2
#define BROADCAST_ARRAY broadcast_rank2
#define ALLREDUCE_ARRAY allreduce_rank2
#define REDUCE_ARRAY reduce_rank2
#define ADD_VARIABLE add_variable_rank2
#define ADD_ALLOCATABLE add_allocatable_rank2
#define ADD_POINTER add_pointer_rank2
#define ADD_BOUNDED add_bounded_rank2
#define RESTORE_VARIABLE restore_variable_rank2
#define RESTORE_ALLOCATABLE restore_allocatable_rank2
#define RESTORE_ALLOCATED restore_allocated_rank2
#define RESTORE_POINTER restore_pointer_rank2
#include "rank.inc"

#define RANK 3
#define DIMENSIONS :, :, :
#define EXTENTS extents(1), extents(2), extents(3)
#define RANGES l(1):u(1), l(2):u(2), l(3):u(3)
#define ADD_ARRAY add_rank3
#define GET_ARRAY get_rank3
#define PUT_ARRAY put_rank3
#define TAKE_ARRAY take_rank3
#define READ_ARRAY read_rank3
#define MATCH_ARRAY match_rank3
#define COPY_ARRAY copy_rank3
#define COPY_FIELD copy_field_rank3
#define BROADCAST_ARRAY broadcast_rank3
#define ALLREDUCE_ARRAY allreduce_rank3
#define REDUCE_ARRAY reduce_rank3
#define ADD_VARIABLE add_variable_rank3
#define ADD_ALLOCATABLE add_allocatable_rank3
#define ADD_POINTER add_pointer_rank3
#define ADD_BOUNDED add_bounded_rank3
#define RESTORE_VARIABLE restore_variable_rank3
#define RESTORE_ALLOCATABLE restore_allocatable_rank3
#define RESTORE_ALLOCATED restore_allocated_rank3
#define RESTORE_POINTER restore_pointer_rank3
#include "rank.inc"

#define RANK 4
#define DIMENSIONS :, :, :, :
#define EXTENTS extents(1), extents(2), extents(3), extents(4)
#define RANGES l(1):u(1), l(2):u(2), l(3):u(3), l(4):u(4)
#define ADD_ARRAY add_rank4
#define GET_ARRAY get_rank4
#define PUT_ARRAY put_rank4
#define TAKE_ARRAY take_rank4
#define READ_ARRAY read_rank4
#define MATCH_ARRAY match_rank4
#define COPY_ARRAY copy_rank4
#define COPY_FIELD copy_field_rank4
#define BROADCAST_ARRAY broadcast_rank4
#define ALLREDUCE_ARRAY allreduce_rank4
#define REDUCE_ARRAY reduce_rank4
#define ADD_VARIABLE add_variable_rank4
#define ADD_ALLOCATABLE add_allocatable_rank4
#define ADD_POINTER add_pointer_rank4
#define ADD_BOUNDED add_bounded_rank4
#define RESTORE_VARIABLE restore_variable_rank4
#define RESTORE_ALLOCATABLE restore_allocatable_rank4
#define RESTORE_ALLOCATED restore_allocated_rank4
#define RESTORE_POINTER restore_pointer_rank4
#include "rank.inc"

#undef ADD_BY_DESCRIPTOR
#undef RESTORE_BY_DESCRIPTOR
#undef ELEMENT
#undef TYPE_NAME
#undef ELEMENT_CODE
#undef STORED_ELEMENT
#undef IS_LOGICAL
