!> The declarations of tuplelog.h that the Fortran client uses.
module tuplelog_c_api
  use, intrinsic :: iso_c_binding
  implicit none

  enum, bind(c)
    enumerator :: tuplelog_status_ok = 0
    enumerator :: tuplelog_status_invalid_argument = 1
    enumerator :: tuplelog_status_fenced = 2
    enumerator :: tuplelog_status_divergence = 3
    enumerator :: tuplelog_status_already_finished = 4
    enumerator :: tuplelog_status_retention_limit = 5
    enumerator :: tuplelog_status_authentication = 6
    enumerator :: tuplelog_status_unavailable = 7
    enumerator :: tuplelog_status_configuration = 8
    enumerator :: tuplelog_status_replay_complete = 9
    enumerator :: tuplelog_status_failed = 10
    enumerator :: tuplelog_status_internal = 11
    enumerator :: tuplelog_status_collective = 12
    enumerator :: tuplelog_status_program_changed = 13
    enumerator :: tuplelog_status_membership_changed = 14
  end enum

  enum, bind(c)
    enumerator :: tuplelog_operation_sum = 0
    enumerator :: tuplelog_operation_product = 1
    enumerator :: tuplelog_operation_min = 2
    enumerator :: tuplelog_operation_max = 3
    enumerator :: tuplelog_operation_and = 4
    enumerator :: tuplelog_operation_or = 5
  end enum

  enum, bind(c)
    enumerator :: tuplelog_type_any = 0
    enumerator :: tuplelog_type_int = 1
    enumerator :: tuplelog_type_float = 2
    enumerator :: tuplelog_type_bool = 3
    enumerator :: tuplelog_type_str = 4
    enumerator :: tuplelog_type_bytes = 5
    enumerator :: tuplelog_type_array = 6
  end enum

  enum, bind(c)
    enumerator :: tuplelog_element_int32 = 2
    enumerator :: tuplelog_element_int64 = 3
    enumerator :: tuplelog_element_float32 = 8
    enumerator :: tuplelog_element_float64 = 9
    enumerator :: tuplelog_element_bool = 12
  end enum

  enum, bind(c)
    enumerator :: tuplelog_order_column_major = 1
  end enum

  enum, bind(c)
    enumerator :: tuplelog_bounds_none = 0
    enumerator :: tuplelog_bounds_known = 1
    enumerator :: tuplelog_bounds_unknown = 2
  end enum

  type, bind(c) :: c_field
    integer(c_int32_t) :: field_type = 0
    logical(c_bool) :: is_wildcard = .false.
    integer(c_int32_t) :: element_type = 0
    integer(c_int32_t) :: order = 0
    integer(c_int64_t) :: integer = 0
    real(c_double) :: real = 0
    type(c_ptr) :: data = c_null_ptr
    integer(c_size_t) :: length = 0
    type(c_ptr) :: shape = c_null_ptr
    integer(c_size_t) :: rank = 0
  end type

  type, bind(c) :: c_tuple
    type(c_ptr) :: fields = c_null_ptr
    integer(c_size_t) :: field_count = 0
  end type

  type, bind(c) :: c_matches
    type(c_ptr) :: tuples = c_null_ptr
    integer(c_size_t) :: tuple_count = 0
    type(c_ptr) :: storage = c_null_ptr
  end type

  type, bind(c) :: c_options
    type(c_ptr) :: cluster = c_null_ptr
    type(c_ptr) :: space = c_null_ptr
    type(c_ptr) :: name = c_null_ptr
    real(c_double) :: deadline_seconds = 0
  end type

  type, bind(c) :: c_group
    type(c_ptr) :: name = c_null_ptr
    type(c_ptr) :: job_ranks = c_null_ptr
    type(c_ptr) :: process_names = c_null_ptr
    integer(c_size_t) :: size = 0
  end type

  abstract interface
    integer(c_int) function c_timed_call(process, fields, field_count, timeout, matches) bind(c)
      import
      type(c_ptr), value :: process
      type(c_field), intent(in) :: fields(*)
      integer(c_size_t), value :: field_count
      real(c_double), value :: timeout
      type(c_matches), intent(out) :: matches
    end function

    integer(c_int) function c_counted_call(process, fields, field_count, max_count, matches) bind(c)
      import
      type(c_ptr), value :: process
      type(c_field), intent(in) :: fields(*)
      integer(c_size_t), value :: field_count, max_count
      type(c_matches), intent(out) :: matches
    end function

    integer(c_int) function c_value_collective(process, field, group, matches) bind(c)
      import
      type(c_ptr), value :: process, group
      type(c_field), value :: field
      type(c_matches), intent(out) :: matches
    end function

    integer(c_int64_t) function c_group_query(process) bind(c)
      import
      type(c_ptr), value :: process
    end function
  end interface

  procedure(c_timed_call), bind(c, name="tuplelog_take") :: c_take
  procedure(c_timed_call), bind(c, name="tuplelog_read") :: c_read
  procedure(c_counted_call), bind(c, name="tuplelog_take_many") :: c_take_many
  procedure(c_counted_call), bind(c, name="tuplelog_read_all") :: c_read_all
  procedure(c_value_collective), bind(c, name="tuplelog_allgather") :: c_allgather
  procedure(c_value_collective), bind(c, name="tuplelog_minloc") :: c_minloc
  procedure(c_value_collective), bind(c, name="tuplelog_maxloc") :: c_maxloc
  procedure(c_group_query), bind(c, name="tuplelog_rank") :: c_rank
  procedure(c_group_query), bind(c, name="tuplelog_size") :: c_size
  procedure(c_group_query), bind(c, name="tuplelog_stream_index") :: c_stream_index
  procedure(c_group_query), bind(c, name="tuplelog_stream_count") :: c_stream_count

  interface
    integer(c_int64_t) function c_get_group_rank(process, group) bind(c, name="tuplelog_get_group_rank")
      import
      type(c_ptr), value :: process, group
    end function

    integer(c_int) function c_open(options, process) bind(c, name="tuplelog_open")
      import
      type(c_options), intent(in) :: options
      type(c_ptr), intent(out) :: process
    end function

    integer(c_int) function c_open_stream(options, stream_index, process) &
        bind(c, name="tuplelog_open_stream")
      import
      type(c_options), intent(in) :: options
      integer(c_int64_t), value :: stream_index
      type(c_ptr), intent(out) :: process
    end function

    integer(c_int) function c_open_external(options, process) bind(c, name="tuplelog_open_external")
      import
      type(c_options), intent(in) :: options
      type(c_ptr), intent(out) :: process
    end function

    integer(c_int) function c_open_read_only(options, stream_index, is_external, process) &
        bind(c, name="tuplelog_open_read_only")
      import
      type(c_options), intent(in) :: options
      integer(c_int64_t), value :: stream_index
      logical(c_bool), value :: is_external
      type(c_ptr), intent(out) :: process
    end function

    integer(c_int) function c_complete_restore(process) bind(c, name="tuplelog_complete_restore")
      import
      type(c_ptr), value :: process
    end function

    integer(c_int) function c_finish(process) bind(c, name="tuplelog_finish")
      import
      type(c_ptr), value :: process
    end function

    integer(c_int) function c_flush_files(process, find_unit, flush_unit) bind(c, name="tuplelog_flush_files")
      import
      type(c_ptr), value :: process
      type(c_funptr), value :: find_unit, flush_unit
    end function

    subroutine c_fail_process(process, is_collective) bind(c, name="tuplelog_fail_process")
      import
      type(c_ptr), value :: process
      logical(c_bool), value :: is_collective
    end subroutine

    subroutine c_close(process) bind(c, name="tuplelog_close")
      import
      type(c_ptr), value :: process
    end subroutine

    integer(c_int) function c_put(process, fields, field_count) bind(c, name="tuplelog_put")
      import
      type(c_ptr), value :: process
      type(c_field), intent(in) :: fields(*)
      integer(c_size_t), value :: field_count
    end function

    integer(c_int) function c_put_many(process, tuples, count) bind(c, name="tuplelog_put_many")
      import
      type(c_ptr), value :: process
      type(c_tuple), intent(in) :: tuples(*)
      integer(c_size_t), value :: count
    end function

    integer(c_int) function c_take_each(process, templates, count, matches) &
        bind(c, name="tuplelog_take_each")
      import
      type(c_ptr), value :: process
      type(c_tuple), intent(in) :: templates(*)
      integer(c_size_t), value :: count
      type(c_matches), intent(out) :: matches
    end function

    integer(c_int) function c_put_and_take_each(process, tuples, tuple_count, templates, &
        template_count, matches) bind(c, name="tuplelog_put_and_take_each")
      import
      type(c_ptr), value :: process
      type(c_tuple), intent(in) :: tuples(*), templates(*)
      integer(c_size_t), value :: tuple_count, template_count
      type(c_matches), intent(out) :: matches
    end function

    integer(c_int) function c_start_exchange(process, tuples, tuple_count, templates, template_count) &
        bind(c, name="tuplelog_start_exchange")
      import
      type(c_ptr), value :: process
      type(c_tuple), intent(in) :: tuples(*), templates(*)
      integer(c_size_t), value :: tuple_count, template_count
    end function

    integer(c_int) function c_wait_exchange(process, matches) &
        bind(c, name="tuplelog_wait_exchange")
      import
      type(c_ptr), value :: process
      type(c_matches), intent(out) :: matches
    end function

    integer(c_int) function c_expect_result(process, destination) &
        bind(c, name="tuplelog_expect_result")
      import
      type(c_ptr), value :: process
      type(c_field), value :: destination
    end function

    integer(c_int) function c_barrier(process, group) &
        bind(c, name="tuplelog_barrier")
      import
      type(c_ptr), value :: process, group
    end function

    integer(c_int) function c_broadcast(process, field, root, group, matches) &
        bind(c, name="tuplelog_broadcast")
      import
      type(c_ptr), value :: process, group
      type(c_field), value :: field
      integer(c_int64_t), value :: root
      type(c_matches), intent(out) :: matches
    end function

    integer(c_int) function c_allreduce(process, field, operation, group, matches) &
        bind(c, name="tuplelog_allreduce")
      import
      type(c_ptr), value :: process, group
      type(c_field), value :: field
      integer(c_int32_t), value :: operation
      type(c_matches), intent(out) :: matches
    end function

    integer(c_int) function c_gather(process, field, root, group, matches) &
        bind(c, name="tuplelog_gather")
      import
      type(c_ptr), value :: process, group
      type(c_field), value :: field
      integer(c_int64_t), value :: root
      type(c_matches), intent(out) :: matches
    end function

    integer(c_int) function c_reduce(process, field, operation, root, group, matches) &
        bind(c, name="tuplelog_reduce")
      import
      type(c_ptr), value :: process, group
      type(c_field), value :: field
      integer(c_int32_t), value :: operation
      integer(c_int64_t), value :: root
      type(c_matches), intent(out) :: matches
    end function

    integer(c_int) function c_alltoall(process, fields, field_count, group, matches) &
        bind(c, name="tuplelog_alltoall")
      import
      type(c_ptr), value :: process, group
      type(c_field), intent(in) :: fields(*)
      integer(c_size_t), value :: field_count
      type(c_matches), intent(out) :: matches
    end function

    integer(c_int) function c_scatter(process, fields, field_count, root, group, matches) &
        bind(c, name="tuplelog_scatter")
      import
      type(c_ptr), value :: process, group
      type(c_field), intent(in) :: fields(*)
      integer(c_size_t), value :: field_count
      integer(c_int64_t), value :: root
      type(c_matches), intent(out) :: matches
    end function

    integer(c_int) function c_record(process, field, matches) bind(c, name="tuplelog_record")
      import
      type(c_ptr), value :: process
      type(c_field), value :: field
      type(c_matches), intent(out) :: matches
    end function

    integer(c_int) function c_spawn(process, name, command, count, stream_count, machine_count, &
                                    slots_per_machine, cores, memory_bytes, gpus) &
        bind(c, name="tuplelog_spawn_with_shape")
      import
      type(c_ptr), value :: process, name
      type(c_ptr), intent(in) :: command(*)
      integer(c_size_t), value :: count
      integer(c_int64_t), value :: stream_count, machine_count, slots_per_machine, cores, memory_bytes, gpus
    end function

    integer(c_int) function c_checkpoint(process, data, length, wait) &
        bind(c, name="tuplelog_checkpoint")
      import
      type(c_ptr), value :: process
      integer(c_int8_t), intent(in) :: data(*)
      integer(c_size_t), value :: length
      logical(c_bool), value :: wait
    end function

    integer(c_int) function c_add_variable(process, name, field) &
        bind(c, name="tuplelog_add_variable")
      import
      type(c_ptr), value :: process, name
      type(c_field), value :: field
    end function

    integer(c_int) function c_add_bounded_array(process, name, field, lower_bounds) &
        bind(c, name="tuplelog_add_bounded_array")
      import
      type(c_ptr), value :: process, name, lower_bounds
      type(c_field), value :: field
    end function

    integer(c_int32_t) function c_restore_bounds(process, name, lower_bounds, rank) &
        bind(c, name="tuplelog_restore_bounds")
      import
      type(c_ptr), value :: process, name
      integer(c_int64_t), intent(inout) :: lower_bounds(*)
      integer(c_size_t), value :: rank
    end function

    integer(c_int) function c_checkpoint_variables(process, wait) &
        bind(c, name="tuplelog_checkpoint_variables")
      import
      type(c_ptr), value :: process
      logical(c_bool), value :: wait
    end function

    integer(c_int) function c_restore_variable(process, name, field_type, matches) &
        bind(c, name="tuplelog_restore_variable")
      import
      type(c_ptr), value :: process, name
      integer(c_int32_t), value :: field_type
      type(c_matches), intent(out) :: matches
    end function

    integer(c_int) function c_checkpoint_file(process, path, wait) &
        bind(c, name="tuplelog_checkpoint_file")
      import
      type(c_ptr), value :: process, path
      logical(c_bool), value :: wait
    end function

    integer(c_int) function c_restore_file(process, path, is_restored) &
        bind(c, name="tuplelog_restore_file")
      import
      type(c_ptr), value :: process, path
      logical(c_bool), intent(out) :: is_restored
    end function

    integer(c_int) function c_create_staging_path(process, path, staging_path) &
        bind(c, name="tuplelog_create_staging_path")
      import
      type(c_ptr), value :: process, path
      type(c_ptr), intent(out) :: staging_path
    end function

    integer(c_int) function c_publish(process, path) bind(c, name="tuplelog_publish")
      import
      type(c_ptr), value :: process, path
    end function

    ! A specification expression calls it, so it must be pure. `path` is null after an error.
    pure subroutine c_restart_path(process, path) bind(c, name="tuplelog_restart_path")
      import
      type(c_ptr), value :: process
      type(c_ptr), intent(out) :: path
    end subroutine

    integer(c_int) function c_is_suspend_requested(process, is_requested) &
        bind(c, name="tuplelog_is_suspend_requested")
      import
      type(c_ptr), value :: process
      logical(c_bool), intent(out) :: is_requested
    end function

    integer(c_int) function c_suspend(process, data, length) bind(c, name="tuplelog_suspend")
      import
      type(c_ptr), value :: process
      integer(c_int8_t), intent(in) :: data(*)
      integer(c_size_t), value :: length
    end function

    integer(c_int) function c_suspend_variables(process) bind(c, name="tuplelog_suspend_variables")
      import
      type(c_ptr), value :: process
    end function

    integer(c_int) function c_suspend_file(process, path) bind(c, name="tuplelog_suspend_file")
      import
      type(c_ptr), value :: process, path
    end function

    integer(c_int) function c_checkpoint_directory(process, path, wait) &
        bind(c, name="tuplelog_checkpoint_directory")
      import
      type(c_ptr), value :: process, path
      logical(c_bool), value :: wait
    end function

    integer(c_int) function c_restore_directory(process, path, is_restored) &
        bind(c, name="tuplelog_restore_directory")
      import
      type(c_ptr), value :: process, path
      logical(c_bool), intent(out) :: is_restored
    end function

    integer(c_int) function c_suspend_directory(process, path) &
        bind(c, name="tuplelog_suspend_directory")
      import
      type(c_ptr), value :: process, path
    end function

    logical(c_bool) function c_is_checkpoint_due(process) bind(c, name="tuplelog_is_checkpoint_due")
      import
      type(c_ptr), value :: process
    end function

    type(c_ptr) function c_restored_checkpoint(process, length) &
        bind(c, name="tuplelog_restored_checkpoint")
      import
      type(c_ptr), value :: process
      integer(c_size_t), intent(out) :: length
    end function

    integer(c_int) function c_get_field(tuple, offset, field_type, field) &
        bind(c, name="tuplelog_get_field")
      import
      type(c_tuple), value :: tuple
      integer(c_size_t), value :: offset
      integer(c_int32_t), value :: field_type
      type(c_field), intent(inout) :: field
    end function

    integer(c_int) function c_copy_array(field, element_type, order, extents, rank, destination) &
        bind(c, name="tuplelog_copy_array")
      import
      type(c_field), intent(in) :: field
      integer(c_int32_t), value :: element_type, order
      integer(c_int64_t), intent(in) :: extents(*)
      integer(c_size_t), value :: rank
      type(c_ptr), value :: destination
    end function

    subroutine c_free_matches(matches) bind(c, name="tuplelog_free_matches")
      import
      type(c_matches), intent(inout) :: matches
    end subroutine

    integer(c_int) function c_reject_argument(message) bind(c, name="tuplelog_reject_argument")
      import
      character(kind=c_char), intent(in) :: message(*)
    end function

    pure type(c_ptr) function c_last_error() bind(c, name="tuplelog_last_error")
      import
    end function

    pure integer(c_size_t) function c_strlen(text) bind(c, name="strlen")
      import
      type(c_ptr), value :: text
    end function
  end interface
end module
