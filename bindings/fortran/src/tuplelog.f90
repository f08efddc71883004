!> The Fortran 2008 client of tuplelog, over the C library. docs/coding/api.md describes it.
module tuplelog
  use tuplelog_c_api
  use tuplelog_calls
  use tuplelog_checkpoints
  use tuplelog_collectives
  use tuplelog_ensembles
  use tuplelog_errors
  use tuplelog_output
  use tuplelog_transfers
  use tuplelog_tuples
  use tuplelog_int32_arrays
  use tuplelog_int64_arrays
  use tuplelog_logical_arrays
  use tuplelog_c_bool_arrays
  use tuplelog_real32_arrays
  use tuplelog_real64_arrays
  implicit none
  private

  public :: tuplelog_process, tuplelog_open, tuplelog_finish, tuplelog_close
  public :: tuplelog_rank, tuplelog_size
  public :: tuplelog_stream_index, tuplelog_stream_count, tuplelog_complete_restore
  public :: tuplelog_put, tuplelog_take, tuplelog_read, tuplelog_try_take, tuplelog_try_read
  public :: tuplelog_put_many, tuplelog_take_each, tuplelog_take_many, tuplelog_read_all
  public :: tuplelog_put_and_take_each, tuplelog_record, tuplelog_spawn
  public :: tuplelog_checkpoint, tuplelog_is_checkpoint_due, tuplelog_restored_checkpoint
  public :: tuplelog_add_variable, tuplelog_checkpoint_variables, tuplelog_restore_variable
  public :: tuplelog_has_checkpoint, tuplelog_add_allocatable, tuplelog_restore_allocatable
  public :: tuplelog_checkpoint_file, tuplelog_restore_file, tuplelog_restart_path
  public :: tuplelog_is_suspend_requested, tuplelog_suspend, tuplelog_suspend_variables
  public :: tuplelog_suspend_file
  public :: tuplelog_checkpoint_directory, tuplelog_restore_directory, tuplelog_suspend_directory
  public :: tuplelog_create_staging_path, tuplelog_publish
  public :: tuplelog_put_file, tuplelog_take_file, tuplelog_read_file, tuplelog_read_slice
  public :: tuplelog_start_exchange, tuplelog_wait_exchange
  public :: tuplelog_update_members, tuplelog_list_members, tuplelog_take_from, tuplelog_read_from
  public :: tuplelog_report_progress

  public :: tuplelog_group, tuplelog_barrier, tuplelog_broadcast, tuplelog_allreduce
  public :: tuplelog_gather, tuplelog_allgather, tuplelog_scatter, tuplelog_alltoall
  public :: tuplelog_reduce, tuplelog_minloc, tuplelog_maxloc, tuplelog_get_group_rank
  public :: tuplelog_operation_sum, tuplelog_operation_product, tuplelog_operation_min
  public :: tuplelog_operation_max, tuplelog_operation_and, tuplelog_operation_or

  public :: tuplelog_tuple, tuplelog_fields, tuplelog_add, tuplelog_get, tuplelog_field_count
  public :: tuplelog_copy_array
  public :: tuplelog_wildcard, tuplelog_any, tuplelog_any_int, tuplelog_any_float
  public :: tuplelog_any_bool, tuplelog_any_str, tuplelog_any_bytes, tuplelog_any_array

  public :: tuplelog_last_error, tuplelog_status_ok, tuplelog_status_invalid_argument
  public :: tuplelog_status_fenced, tuplelog_status_divergence, tuplelog_status_already_finished
  public :: tuplelog_status_retention_limit, tuplelog_status_authentication
  public :: tuplelog_status_unavailable, tuplelog_status_configuration
  public :: tuplelog_status_replay_complete, tuplelog_status_failed, tuplelog_status_internal
  public :: tuplelog_status_collective, tuplelog_status_program_changed
  public :: tuplelog_status_membership_changed
end module
