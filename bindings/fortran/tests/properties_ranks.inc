! Runs one case of ELEMENT for each rank.
#define RANK 1
#define DIMENSIONS :
#define BOUNDS l(1):u(1)
#define SECTION f(1):e(1):s(1)
#include "properties_case.inc"
#define RANK 2
#define DIMENSIONS :, :
#define BOUNDS l(1):u(1), l(2):u(2)
#define SECTION f(1):e(1):s(1), f(2):e(2):s(2)
#include "properties_case.inc"
#define RANK 3
#define DIMENSIONS :, :, :
#define BOUNDS l(1):u(1), l(2):u(2), l(3):u(3)
#define SECTION f(1):e(1):s(1), f(2):e(2):s(2), f(3):e(3):s(3)
#include "properties_case.inc"
#define RANK 4
#define DIMENSIONS :, :, :, :
#define BOUNDS l(1):u(1), l(2):u(2), l(3):u(3), l(4):u(4)
#define SECTION f(1):e(1):s(1), f(2):e(2):s(2), f(3):e(3):s(3), f(4):e(4):s(4)
#include "properties_case.inc"
#undef ELEMENT
#undef ELEMENTS
