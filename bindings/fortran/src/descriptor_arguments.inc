  use tuplelog_bounds
  use tuplelog_calls, only: tuplelog_process
  use tuplelog_descriptors, only: gfortran_descriptor
  implicit none
  type(tuplelog_process), intent(inout) :: process
  class(*), intent(in) :: name
  type(gfortran_descriptor), intent(in) :: descriptor
  integer, intent(out), optional :: stat
