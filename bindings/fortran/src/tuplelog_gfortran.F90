!> The specific procedures of `tuplelog_add_variable` and `tuplelog_restore_variable` for arrays that
!> are neither allocatable nor pointers, with gfortran. Their interfaces in element_type.inc declare
!> an assumed-shape array, which they receive as its descriptor.
#ifdef __GFORTRAN__
#define ARRAYS tuplelog_int32_arrays
#define ADD_BY_DESCRIPTOR(n) tuplelog_add_int32_rank/**/n
#define RESTORE_BY_DESCRIPTOR(n) tuplelog_restore_int32_rank/**/n
#include "descriptor_ranks.inc"
#define ARRAYS tuplelog_int64_arrays
#define ADD_BY_DESCRIPTOR(n) tuplelog_add_int64_rank/**/n
#define RESTORE_BY_DESCRIPTOR(n) tuplelog_restore_int64_rank/**/n
#include "descriptor_ranks.inc"
#define ARRAYS tuplelog_real32_arrays
#define ADD_BY_DESCRIPTOR(n) tuplelog_add_real32_rank/**/n
#define RESTORE_BY_DESCRIPTOR(n) tuplelog_restore_real32_rank/**/n
#include "descriptor_ranks.inc"
#define ARRAYS tuplelog_real64_arrays
#define ADD_BY_DESCRIPTOR(n) tuplelog_add_real64_rank/**/n
#define RESTORE_BY_DESCRIPTOR(n) tuplelog_restore_real64_rank/**/n
#include "descriptor_ranks.inc"
#define ARRAYS tuplelog_c_bool_arrays
#define ADD_BY_DESCRIPTOR(n) tuplelog_add_c_bool_rank/**/n
#define RESTORE_BY_DESCRIPTOR(n) tuplelog_restore_c_bool_rank/**/n
#include "descriptor_ranks.inc"
#define ARRAYS tuplelog_logical_arrays
#define ADD_BY_DESCRIPTOR(n) tuplelog_add_logical_rank/**/n
#define RESTORE_BY_DESCRIPTOR(n) tuplelog_restore_logical_rank/**/n
#include "descriptor_ranks.inc"
#endif
