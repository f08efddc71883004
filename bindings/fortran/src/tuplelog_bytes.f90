! The procedures that take bytes. Their interfaces declare `bytes` as `contiguous`, so that gfortran
! copies a pointer to a component with the right stride. But it passes a strided `associate` name as it
! is, so these definitions omit that attribute.

subroutine tuplelog_add_bytes(tuple, bytes, is_plain_data)
  use, intrinsic :: iso_c_binding, only: c_size_t
  use, intrinsic :: iso_fortran_env, only: int8
  use tuplelog_tuples, only: add_bytes, tuplelog_tuple
  implicit none
  type(tuplelog_tuple), intent(inout) :: tuple
  integer(int8), intent(in) :: bytes(:)
  logical, intent(in), optional :: is_plain_data
  call add_bytes(tuple, size(bytes, kind=c_size_t), bytes, is_plain_data)
end subroutine

subroutine tuplelog_checkpoint_bytes(process, bytes, wait, stat, is_plain_data)
  use, intrinsic :: iso_c_binding, only: c_size_t
  use, intrinsic :: iso_fortran_env, only: int8
  use tuplelog_calls, only: tuplelog_process
  use tuplelog_checkpoints, only: checkpoint_bytes
  implicit none
  type(tuplelog_process), intent(inout) :: process
  integer(int8), intent(in) :: bytes(:)
  logical, intent(in), optional :: wait, is_plain_data
  integer, intent(out), optional :: stat
  call checkpoint_bytes(process, size(bytes, kind=c_size_t), bytes, wait, stat, is_plain_data)
end subroutine

subroutine tuplelog_suspend_bytes(process, bytes, stat, is_plain_data)
  use, intrinsic :: iso_c_binding, only: c_size_t
  use, intrinsic :: iso_fortran_env, only: int8
  use tuplelog_calls, only: tuplelog_process
  use tuplelog_checkpoints, only: suspend_with_bytes
  implicit none
  type(tuplelog_process), intent(inout) :: process
  integer(int8), intent(in) :: bytes(:)
  integer, intent(out), optional :: stat
  logical, intent(in), optional :: is_plain_data
  call suspend_with_bytes(process, size(bytes, kind=c_size_t), bytes, stat, is_plain_data)
end subroutine
