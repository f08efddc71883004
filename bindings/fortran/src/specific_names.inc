! The names of the specific procedures for TYPE_NAME and RANK. The preprocessor of gfortran joins
! adjacent expansions.
#define EXPAND(text) text
#define RANKED(name) EXPAND(name)EXPAND(_rank)RANK
#define BY_DESCRIPTOR(name) EXPAND(tuplelog_)EXPAND(name)EXPAND(_)EXPAND(TYPE_NAME)EXPAND(_rank)RANK
! For a `contiguous` argument, gfortran 8 copies a section but passes the strides of the original.
#if __GNUC__ > 8
#define PUT_INTENT intent(in), contiguous
#else
#define PUT_INTENT intent(in)
#define PUTS_WITHOUT_COPY
#endif
