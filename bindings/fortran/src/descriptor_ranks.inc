! The procedures for each rank of the arrays in the module ARRAYS.

subroutine ADD_BY_DESCRIPTOR(1)(process, name, descriptor, stat)
  use ARRAYS, only: add_bounded_rank1
#include "descriptor_arguments.inc"
  call forward_descriptor(add_bounded_rank1, 1, process, name, descriptor, stat)
end subroutine

subroutine ADD_BY_DESCRIPTOR(2)(process, name, descriptor, stat)
  use ARRAYS, only: add_bounded_rank2
#include "descriptor_arguments.inc"
  call forward_descriptor(add_bounded_rank2, 2, process, name, descriptor, stat)
end subroutine

subroutine ADD_BY_DESCRIPTOR(3)(process, name, descriptor, stat)
  use ARRAYS, only: add_bounded_rank3
#include "descriptor_arguments.inc"
  call forward_descriptor(add_bounded_rank3, 3, process, name, descriptor, stat)
end subroutine

subroutine ADD_BY_DESCRIPTOR(4)(process, name, descriptor, stat)
  use ARRAYS, only: add_bounded_rank4
#include "descriptor_arguments.inc"
  call forward_descriptor(add_bounded_rank4, 4, process, name, descriptor, stat)
end subroutine

subroutine RESTORE_BY_DESCRIPTOR(1)(process, name, descriptor, stat)
  use ARRAYS, only: restore_variable_rank1
#include "descriptor_arguments.inc"
  call forward_restore(restore_variable_rank1, 1, process, name, descriptor, stat)
end subroutine

subroutine RESTORE_BY_DESCRIPTOR(2)(process, name, descriptor, stat)
  use ARRAYS, only: restore_variable_rank2
#include "descriptor_arguments.inc"
  call forward_restore(restore_variable_rank2, 2, process, name, descriptor, stat)
end subroutine

subroutine RESTORE_BY_DESCRIPTOR(3)(process, name, descriptor, stat)
  use ARRAYS, only: restore_variable_rank3
#include "descriptor_arguments.inc"
  call forward_restore(restore_variable_rank3, 3, process, name, descriptor, stat)
end subroutine

subroutine RESTORE_BY_DESCRIPTOR(4)(process, name, descriptor, stat)
  use ARRAYS, only: restore_variable_rank4
#include "descriptor_arguments.inc"
  call forward_restore(restore_variable_rank4, 4, process, name, descriptor, stat)
end subroutine

#define RANK 1
#include "descriptor_rank.inc"
#define RANK 2
#include "descriptor_rank.inc"
#define RANK 3
#include "descriptor_rank.inc"
#define RANK 4
#include "descriptor_rank.inc"
#undef ARRAYS
#undef TYPE_NAME
#undef RESTORE_BY_DESCRIPTOR
#undef ADD_BY_DESCRIPTOR
