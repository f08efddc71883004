! The external procedures for the arrays of RANK dimensions in the module ARRAYS.

subroutine BY_DESCRIPTOR(append)(tuple, descriptor)
  use ARRAYS, only: RANKED(add)
  use tuplelog_descriptors
  use tuplelog_tuples, only: tuplelog_tuple
  implicit none
  type(tuplelog_tuple), intent(inout) :: tuple
  type(gfortran_descriptor), intent(in) :: descriptor
#ifdef PUTS_WITHOUT_COPY
  if (.not. check_span(descriptor, RANK, "array")) return
#endif
  call forward_append(RANKED(add), tuple, descriptor)
end subroutine

subroutine BY_DESCRIPTOR(put)(process, key, descriptor, stat)
  use ARRAYS, only: RANKED(put)
  use tuplelog_descriptors
  use tuplelog_calls, only: tuplelog_process
  use tuplelog_tuples, only: tuplelog_tuple
  implicit none
  type(tuplelog_process), intent(inout) :: process
  type(tuplelog_tuple), intent(in), target :: key
  type(gfortran_descriptor), intent(in) :: descriptor
  integer, intent(out), optional :: stat
#ifdef PUTS_WITHOUT_COPY
  if (.not. check_span(descriptor, RANK, "array", stat)) return
#endif
  call forward_put(RANKED(put), process, key, descriptor, stat)
end subroutine

subroutine BY_DESCRIPTOR(copy_field)(tuple, index, descriptor, stat)
  use ARRAYS, only: RANKED(copy_field)
  use tuplelog_descriptors
  use tuplelog_tuples, only: tuplelog_tuple
  implicit none
  type(tuplelog_tuple), intent(in), target :: tuple
  class(*), intent(in) :: index
  type(gfortran_descriptor), intent(in) :: descriptor
  integer, intent(out), optional :: stat
  call forward_copy(RANKED(copy_field), RANK, tuple, index, descriptor, stat)
end subroutine

subroutine BY_DESCRIPTOR(broadcast)(process, descriptor, root, group, stat)
  use ARRAYS, only: RANKED(broadcast)
  use tuplelog_descriptors
  use tuplelog_calls, only: tuplelog_process
  use tuplelog_collectives, only: tuplelog_group
  implicit none
  type(tuplelog_process), intent(inout) :: process
  type(gfortran_descriptor), intent(in) :: descriptor
  class(*), intent(in) :: root
  type(tuplelog_group), intent(in), optional :: group
  integer, intent(out), optional :: stat
  call forward_collective(RANKED(broadcast), RANK, process, descriptor, root, group, stat)
end subroutine

subroutine BY_DESCRIPTOR(allreduce)(process, descriptor, operation, group, stat)
  use ARRAYS, only: RANKED(allreduce)
  use tuplelog_descriptors
  use tuplelog_calls, only: tuplelog_process
  use tuplelog_collectives, only: tuplelog_group
  implicit none
  type(tuplelog_process), intent(inout) :: process
  type(gfortran_descriptor), intent(in) :: descriptor
  class(*), intent(in) :: operation
  type(tuplelog_group), intent(in), optional :: group
  integer, intent(out), optional :: stat
  call forward_collective(RANKED(allreduce), RANK, process, descriptor, operation, group, stat)
end subroutine

subroutine BY_DESCRIPTOR(reduce)(process, descriptor, operation, root, group, stat)
  use ARRAYS, only: RANKED(reduce)
  use tuplelog_descriptors
  use tuplelog_calls, only: tuplelog_process
  use tuplelog_collectives, only: tuplelog_group
  implicit none
  type(tuplelog_process), intent(inout) :: process
  type(gfortran_descriptor), intent(in) :: descriptor
  class(*), intent(in) :: operation
  integer, intent(in) :: root
  type(tuplelog_group), intent(in), optional :: group
  integer, intent(out), optional :: stat
  call forward_reduce(RANKED(reduce), RANK, process, descriptor, operation, root, group, stat)
end subroutine
#undef RANK
