!> Extends the generic procedures to arrays. Fortran 2008 has neither type parameters nor assumed
!> rank, so the preprocessor instantiates one template for each element type and each rank.
#include "specific_names.inc"

module tuplelog_int32_arrays
#define TYPE_NAME int32
#define ADD_BY_DESCRIPTOR(n) tuplelog_add_int32_rank/**/n
#define RESTORE_BY_DESCRIPTOR(n) tuplelog_restore_int32_rank/**/n
#define ELEMENT integer(int32)
#define ELEMENT_CODE tuplelog_element_int32
#include "element_type.inc"
end module

module tuplelog_int64_arrays
#define TYPE_NAME int64
#define ADD_BY_DESCRIPTOR(n) tuplelog_add_int64_rank/**/n
#define RESTORE_BY_DESCRIPTOR(n) tuplelog_restore_int64_rank/**/n
#define ELEMENT integer(int64)
#define ELEMENT_CODE tuplelog_element_int64
#include "element_type.inc"
end module

module tuplelog_real32_arrays
#define TYPE_NAME real32
#define ADD_BY_DESCRIPTOR(n) tuplelog_add_real32_rank/**/n
#define RESTORE_BY_DESCRIPTOR(n) tuplelog_restore_real32_rank/**/n
#define ELEMENT real(real32)
#define ELEMENT_CODE tuplelog_element_float32
#include "element_type.inc"
end module

module tuplelog_real64_arrays
#define TYPE_NAME real64
#define ADD_BY_DESCRIPTOR(n) tuplelog_add_real64_rank/**/n
#define RESTORE_BY_DESCRIPTOR(n) tuplelog_restore_real64_rank/**/n
#define ELEMENT real(real64)
#define ELEMENT_CODE tuplelog_element_float64
#include "element_type.inc"
end module

module tuplelog_c_bool_arrays
#define TYPE_NAME c_bool
#define ADD_BY_DESCRIPTOR(n) tuplelog_add_c_bool_rank/**/n
#define RESTORE_BY_DESCRIPTOR(n) tuplelog_restore_c_bool_rank/**/n
#define ELEMENT logical(c_bool)
#define ELEMENT_CODE tuplelog_element_bool
#define IS_LOGICAL
#include "element_type.inc"
end module

module tuplelog_logical_arrays
#define TYPE_NAME logical
#define ADD_BY_DESCRIPTOR(n) tuplelog_add_logical_rank/**/n
#define RESTORE_BY_DESCRIPTOR(n) tuplelog_restore_logical_rank/**/n
#define ELEMENT logical
#define ELEMENT_CODE tuplelog_element_bool
#define IS_LOGICAL
#include "element_type.inc"
end module
