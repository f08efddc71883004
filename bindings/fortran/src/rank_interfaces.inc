  ! The specific procedures with gfortran of the calls that pass an array of RANK dimensions. Their
  ! order matters; see tuplelog_bounds.f90.

  ! `contiguous` makes the caller copy a section of a pointer to a component with the right stride. But
  ! it passes a strided `associate` name as it is, so the implementation must not assume a stride of 1.
  ! gfortran distinguishes the procedure for pointers by its first argument, a `class(*)` of any rank.
  public :: RANKED(add), RANKED(put)
  interface tuplelog_add
    subroutine BY_DESCRIPTOR(append)(tuple, array)
      import
      type(tuplelog_tuple), intent(inout) :: tuple
      ELEMENT, PUT_INTENT :: array(DIMENSIONS)
    end subroutine
    module procedure RANKED(append_pointer)
#ifdef PUTS_WITHOUT_COPY
    module procedure RANKED(append_allocated)
#endif
  end interface

  interface tuplelog_put
    subroutine BY_DESCRIPTOR(put)(process, key, array, stat)
      import
      type(tuplelog_process), intent(inout) :: process
      type(tuplelog_tuple), intent(in), target :: key
      ELEMENT, PUT_INTENT :: array(DIMENSIONS)
      integer, intent(out), optional :: stat
    end subroutine
    module procedure RANKED(put_pointer)
#ifdef PUTS_WITHOUT_COPY
    module procedure RANKED(put_allocated)
#endif
  end interface

  ! An array that a call overwrites is not `contiguous`, because the caller would then copy an
  ! assumed-shape array, and with `-Ofast` to its stack.
  public :: RANKED(copy_field)
  interface tuplelog_copy_array
    subroutine BY_DESCRIPTOR(copy_field)(tuple, index, array, stat)
      import
      type(tuplelog_tuple), intent(in), target :: tuple
      class(*), intent(in) :: index
      ELEMENT, intent(inout) :: array(DIMENSIONS)
      integer, intent(out), optional :: stat
    end subroutine
    module procedure RANKED(copy_field_allocated), RANKED(copy_field_pointer)
  end interface

  public :: RANKED(broadcast)
  interface tuplelog_broadcast
    subroutine BY_DESCRIPTOR(broadcast)(process, array, root, group, stat)
      import
      type(tuplelog_process), intent(inout) :: process
      ELEMENT, intent(inout) :: array(DIMENSIONS)
      class(*), intent(in) :: root
      type(tuplelog_group), intent(in), optional :: group
      integer, intent(out), optional :: stat
    end subroutine
    module procedure RANKED(broadcast_allocated), RANKED(broadcast_pointer)
  end interface

  public :: RANKED(allreduce)
  interface tuplelog_allreduce
    subroutine BY_DESCRIPTOR(allreduce)(process, array, operation, group, stat)
      import
      type(tuplelog_process), intent(inout) :: process
      ELEMENT, intent(inout) :: array(DIMENSIONS)
      class(*), intent(in) :: operation
      type(tuplelog_group), intent(in), optional :: group
      integer, intent(out), optional :: stat
    end subroutine
    module procedure RANKED(allreduce_allocated), RANKED(allreduce_pointer)
  end interface

  public :: RANKED(reduce)
  interface tuplelog_reduce
    subroutine BY_DESCRIPTOR(reduce)(process, array, operation, root, group, stat)
      import
      type(tuplelog_process), intent(inout) :: process
      ELEMENT, intent(inout) :: array(DIMENSIONS)
      class(*), intent(in) :: operation
      integer, intent(in) :: root
      type(tuplelog_group), intent(in), optional :: group
      integer, intent(out), optional :: stat
    end subroutine
    module procedure RANKED(reduce_allocated), RANKED(reduce_pointer)
  end interface
#undef RANK
#undef DIMENSIONS
