!> The specific procedures for the arrays that have none as allocatables or pointers, with gfortran.
!> Their interfaces in element_type.inc and rank_interfaces.inc declare an assumed-shape array, which
!> they receive as its descriptor.

!> CMake does not expand `use ARRAYS`, so this makes a parallel build compile those modules first.
module tuplelog_gfortran_dependencies
  use tuplelog, only:
end module

#ifdef __GFORTRAN__
#include "specific_names.inc"
#define ARRAYS tuplelog_int32_arrays
#define TYPE_NAME int32
#define ADD_BY_DESCRIPTOR(n) tuplelog_add_int32_rank/**/n
#define RESTORE_BY_DESCRIPTOR(n) tuplelog_restore_int32_rank/**/n
#include "descriptor_ranks.inc"
#define ARRAYS tuplelog_int64_arrays
#define TYPE_NAME int64
#define ADD_BY_DESCRIPTOR(n) tuplelog_add_int64_rank/**/n
#define RESTORE_BY_DESCRIPTOR(n) tuplelog_restore_int64_rank/**/n
#include "descriptor_ranks.inc"
#define ARRAYS tuplelog_real32_arrays
#define TYPE_NAME real32
#define ADD_BY_DESCRIPTOR(n) tuplelog_add_real32_rank/**/n
#define RESTORE_BY_DESCRIPTOR(n) tuplelog_restore_real32_rank/**/n
#include "descriptor_ranks.inc"
#define ARRAYS tuplelog_real64_arrays
#define TYPE_NAME real64
#define ADD_BY_DESCRIPTOR(n) tuplelog_add_real64_rank/**/n
#define RESTORE_BY_DESCRIPTOR(n) tuplelog_restore_real64_rank/**/n
#include "descriptor_ranks.inc"
#define ARRAYS tuplelog_c_bool_arrays
#define TYPE_NAME c_bool
#define ADD_BY_DESCRIPTOR(n) tuplelog_add_c_bool_rank/**/n
#define RESTORE_BY_DESCRIPTOR(n) tuplelog_restore_c_bool_rank/**/n
#include "descriptor_ranks.inc"
#define ARRAYS tuplelog_logical_arrays
#define TYPE_NAME logical
#define ADD_BY_DESCRIPTOR(n) tuplelog_add_logical_rank/**/n
#define RESTORE_BY_DESCRIPTOR(n) tuplelog_restore_logical_rank/**/n
#include "descriptor_ranks.inc"
#endif
