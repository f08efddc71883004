!> The calls of a process. Each has an optional `stat`; without it, an error stops the program.
module tuplelog_calls
  use, intrinsic :: iso_fortran_env, only: output_unit, real64
  use tuplelog_c_api
  use tuplelog_errors
  use tuplelog_tuples
  implicit none
  private
  public :: tuplelog_open, tuplelog_finish, tuplelog_close, tuplelog_rank, tuplelog_size
  public :: tuplelog_stream_index, tuplelog_stream_count, tuplelog_complete_restore
  public :: tuplelog_put, tuplelog_take, tuplelog_read, tuplelog_try_take, tuplelog_try_read
  public :: tuplelog_put_many, tuplelog_take_each, tuplelog_take_many, tuplelog_read_all
  public :: tuplelog_put_and_take_each, tuplelog_record, tuplelog_spawn
  public :: tuplelog_start_exchange, tuplelog_wait_exchange
  public :: put_fields, match_fields, get_handle, convert_string, flush_units
  public :: close_after_failed_copy, get_identity, require_open_process

  !> What is fixed at the open, and remains after the close.
  type, public :: process_identity
    logical :: is_known = .false., has_checkpoint = .false.
    integer :: rank = -1, size = -1, stream_index = -1, stream_count = -1
  end type

  !> One incarnation of a logical process. One thread at a time may use it.
  type, public :: tuplelog_process
    private
    type(c_ptr) :: handle = c_null_ptr
    !> Whether `handle` only remains to repeat the error of `close_after_failed_copy`.
    logical :: has_failed_copy = .false.
    type(process_identity) :: identity
    !> gfortran does not initialize the copies of an OpenMP `private` clause, so `handle` counts only if this matches it.
    integer(c_int32_t) :: checksum = 0
  end type

  !> Adds a tuple, or the tuple of some fields and an array, and returns once it is durable.
  interface tuplelog_put
    module procedure put_tuple
  end interface

  !> Waits for a match, at most for `timeout` seconds, and removes it.
  interface tuplelog_take
    module procedure take_tuple
  end interface

  !> Like `tuplelog_take`, but the tuple stays in the space.
  interface tuplelog_read
    module procedure read_tuple
  end interface

  type, public :: c_string
    character(:), allocatable :: text
  end type

contains

  !> Opens a process, which fences its earlier incarnations. What is absent comes from the
  !> environment. An unavailable cluster may hold up a call for `deadline` seconds, or forever.
  !> A worker that declares several streams opens each by its index `stream`, from 0. It opens any
  !> other name, space or cluster only with `external`. With `read_only`, the handle has the durable
  !> checkpoint, makes no calls, and fences and finishes nothing.
  subroutine tuplelog_open(process, cluster, space, name, deadline, stat, stream, external, read_only)
    type(tuplelog_process), intent(inout) :: process
    character(*), intent(in), optional :: cluster, space, name
    real(real64), intent(in), optional :: deadline
    integer, intent(out), optional :: stat
    integer, intent(in), optional :: stream
    logical, intent(in), optional :: external, read_only
    logical(c_bool) :: is_external, is_read_only
    integer(c_int64_t) :: stream_index
    integer(c_int) :: status
    type(c_string), target :: strings(3)
    type(c_options) :: options
    integer(c_size_t) :: length
    if (present(cluster)) options%cluster = convert_string(cluster, strings(1))
    if (present(space)) options%space = convert_string(space, strings(2))
    if (present(name)) options%name = convert_string(name, strings(3))
    if (present(deadline)) options%deadline_seconds = deadline
    if (process%has_failed_copy .or. .not. c_associated(get_handle(process))) call tuplelog_close(process)
    ! Any other earlier handle may be in use through a copy of `process`, so it cannot be freed here.
    if (c_associated(process%handle)) then
      call reject_argument("the process variable is already open; call tuplelog_close first", stat)
      return
    end if
    process%identity = process_identity()
    is_external = .false.
    is_read_only = .false.
    stream_index = 0
    if (present(external)) is_external = external
    if (present(read_only)) is_read_only = read_only
    if (present(stream)) stream_index = stream
    if (is_read_only) then
      status = c_open_read_only(options, stream_index, is_external, process%handle)
    else if (is_external .and. stream_index /= 0) then
      call reject_argument("an external process has only stream 0", stat)
      return
    else if (is_external) then
      status = c_open_external(options, process%handle)
    else if (present(stream)) then
      status = c_open_stream(options, stream_index, process%handle)
    else
      status = c_open(options, process%handle)
    end if
    process%checksum = compute_checksum(process%handle)
    call report_status(status, stat)
    if (status /= tuplelog_status_ok) return
    process%identity = process_identity(.true., c_associated(c_restored_checkpoint(process%handle, length)), &
                                        int(c_rank(process%handle)), int(c_size(process%handle)), &
                                        int(c_stream_index(process%handle)), int(c_stream_count(process%handle)))
  end subroutine

  !> Declares that the program has accepted its restored checkpoint, or needs none. Each of several
  !> streams must call it before anything else. With one stream, any call implies it.
  subroutine tuplelog_complete_restore(process, stat)
    type(tuplelog_process), intent(inout) :: process
    integer, intent(out), optional :: stat
    call report_status(c_complete_restore(process%handle), stat)
  end subroutine

  !> Declares the work of this stream complete, and closes `process`. A worker is finished once all its
  !> streams are, and it exits with 0.
  subroutine tuplelog_finish(process, stat)
    type(tuplelog_process), intent(inout) :: process
    integer, intent(out), optional :: stat
    integer(c_int) :: status
    call flush_units(process)
    status = c_finish(process%handle)
    call report_status(status, stat)
    if (status /= tuplelog_status_invalid_argument) call tuplelog_close(process)
  end subroutine

  !> Frees `process` without finishing it. To the cluster this is a crash.
  subroutine tuplelog_close(process)
    type(tuplelog_process), intent(inout) :: process
    call c_close(get_handle(process))
    process%handle = c_null_ptr
    process%has_failed_copy = .false.
  end subroutine

  !> A query has no `stat`, and each of its values would be a plausible answer. So an error stops the program.
  type(process_identity) function get_identity(process, query)
    type(tuplelog_process), intent(in) :: process
    character(*), intent(in) :: query
    if (.not. process%identity%is_known) call require_open_process(process, query)
    get_identity = process%identity
  end function

  subroutine require_open_process(process, query)
    type(tuplelog_process), intent(in) :: process
    character(*), intent(in) :: query
    if (.not. c_associated(process%handle)) &
      call stop_with_error(query // " needs an open process; call it after tuplelog_open, and before tuplelog_finish")
  end subroutine

  !> Returns the index of the process in its group, from 0, or -1 if it has none.
  integer function tuplelog_rank(process)
    type(tuplelog_process), intent(in) :: process
    type(process_identity) :: identity
    identity = get_identity(process, "tuplelog_rank")
    tuplelog_rank = identity%rank
  end function

  !> Returns the number of processes in the group, or -1 if it has none.
  integer function tuplelog_size(process)
    type(tuplelog_process), intent(in) :: process
    type(process_identity) :: identity
    identity = get_identity(process, "tuplelog_size")
    tuplelog_size = identity%size
  end function

  !> Returns the index of the stream among those of its worker, from 0.
  integer function tuplelog_stream_index(process)
    type(tuplelog_process), intent(in) :: process
    type(process_identity) :: identity
    identity = get_identity(process, "tuplelog_stream_index")
    tuplelog_stream_index = identity%stream_index
  end function

  !> Returns the number of streams of the worker, or 1 for an external process.
  integer function tuplelog_stream_count(process)
    type(tuplelog_process), intent(in) :: process
    type(process_identity) :: identity
    identity = get_identity(process, "tuplelog_stream_count")
    tuplelog_stream_count = identity%stream_count
  end function

  subroutine put_tuple(process, tuple, stat)
    type(tuplelog_process), intent(inout) :: process
    type(tuplelog_tuple), intent(in), target :: tuple
    integer, intent(out), optional :: stat
    call put_fields(process, view_fields(tuple), stat)
  end subroutine

  subroutine take_tuple(process, template, tuple, timeout, stat)
    type(tuplelog_process), intent(inout) :: process
    type(tuplelog_tuple), intent(in), target :: template
    type(tuplelog_tuple), intent(inout) :: tuple
    real(real64), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    type(c_matches) :: matches
    call match_fields(c_take, process, view_fields(template), matches, timeout, stat)
    call copy_match(matches, tuple, stat)
  end subroutine

  subroutine read_tuple(process, template, tuple, timeout, stat)
    type(tuplelog_process), intent(inout) :: process
    type(tuplelog_tuple), intent(in), target :: template
    type(tuplelog_tuple), intent(inout) :: tuple
    real(real64), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    type(c_matches) :: matches
    call match_fields(c_read, process, view_fields(template), matches, timeout, stat)
    call copy_match(matches, tuple, stat)
  end subroutine

  !> Removes a match. If the space has none, `tuple` has no fields.
  subroutine tuplelog_try_take(process, template, tuple, stat)
    type(tuplelog_process), intent(inout) :: process
    type(tuplelog_tuple), intent(in) :: template
    type(tuplelog_tuple), intent(inout) :: tuple
    integer, intent(out), optional :: stat
    call take_tuple(process, template, tuple, 0.0_real64, stat)
  end subroutine

  !> Like `tuplelog_try_take`, but the tuple stays in the space.
  subroutine tuplelog_try_read(process, template, tuple, stat)
    type(tuplelog_process), intent(inout) :: process
    type(tuplelog_tuple), intent(in) :: template
    type(tuplelog_tuple), intent(inout) :: tuple
    integer, intent(out), optional :: stat
    call read_tuple(process, template, tuple, 0.0_real64, stat)
  end subroutine

  !> Adds `tuples` in one round trip. They may become visible in any order.
  subroutine tuplelog_put_many(process, tuples, stat)
    type(tuplelog_process), intent(inout) :: process
    type(tuplelog_tuple), intent(in), target :: tuples(:)
    integer, intent(out), optional :: stat
    type(c_field), allocatable, target :: fields(:)
    type(c_tuple), allocatable :: views(:)
    call view_tuples(tuples, fields, views)
    call report_status(c_put_many(process%handle, views, size(views, kind=c_size_t)), stat)
  end subroutine

  !> Takes one match per template, in the order of `templates`.
  subroutine tuplelog_take_each(process, templates, tuples, stat)
    type(tuplelog_process), intent(inout) :: process
    type(tuplelog_tuple), intent(in), target :: templates(:)
    type(tuplelog_tuple), allocatable, intent(inout) :: tuples(:)
    integer, intent(out), optional :: stat
    type(c_field), allocatable, target :: fields(:)
    type(c_tuple), allocatable :: views(:)
    type(c_matches) :: matches
    call view_tuples(templates, fields, views)
    call report_status(c_take_each(process%handle, views, size(views, kind=c_size_t), matches), stat)
    call copy_matches(matches, tuples, stat)
  end subroutine

  !> Puts `new_tuples`, and takes one match per template into `tuples`, in one round trip.
  subroutine tuplelog_put_and_take_each(process, new_tuples, templates, tuples, stat)
    type(tuplelog_process), intent(inout) :: process
    type(tuplelog_tuple), intent(in), target :: new_tuples(:), templates(:)
    type(tuplelog_tuple), allocatable, intent(inout) :: tuples(:)
    integer, intent(out), optional :: stat
    type(c_field), allocatable, target :: new_fields(:), fields(:)
    type(c_tuple), allocatable :: new_views(:), views(:)
    type(c_matches) :: matches
    call view_tuples(new_tuples, new_fields, new_views)
    call view_tuples(templates, fields, views)
    call report_status(c_put_and_take_each(process%handle, new_views, &
      size(new_views, kind=c_size_t), views, size(views, kind=c_size_t), matches), stat)
    call copy_matches(matches, tuples, stat)
  end subroutine

  !> Starts a `tuplelog_put_and_take_each` that continues while the program computes.
  subroutine tuplelog_start_exchange(process, new_tuples, templates, stat)
    type(tuplelog_process), intent(inout) :: process
    type(tuplelog_tuple), intent(in), target :: new_tuples(:), templates(:)
    integer, intent(out), optional :: stat
    type(c_field), allocatable, target :: new_fields(:), fields(:)
    type(c_tuple), allocatable :: new_views(:), views(:)
    call view_tuples(new_tuples, new_fields, new_views)
    call view_tuples(templates, fields, views)
    call report_status(c_start_exchange(process%handle, new_views, &
      size(new_views, kind=c_size_t), views, size(views, kind=c_size_t)), stat)
  end subroutine

  !> Waits for the end of `tuplelog_start_exchange`, and returns one match per template.
  subroutine tuplelog_wait_exchange(process, tuples, stat)
    type(tuplelog_process), intent(inout) :: process
    type(tuplelog_tuple), allocatable, intent(inout) :: tuples(:)
    integer, intent(out), optional :: stat
    type(c_matches) :: matches
    call report_status(c_wait_exchange(process%handle, matches), stat)
    call copy_matches(matches, tuples, stat)
  end subroutine

  !> Waits for a match, and removes up to `max_count` matches.
  subroutine tuplelog_take_many(process, template, tuples, max_count, stat)
    type(tuplelog_process), intent(inout) :: process
    type(tuplelog_tuple), intent(in) :: template
    type(tuplelog_tuple), allocatable, intent(inout) :: tuples(:)
    integer, intent(in) :: max_count
    integer, intent(out), optional :: stat
    call match_many(c_take_many, process, template, tuples, max_count, stat)
  end subroutine

  !> Reads each match once, or `max_count` of them, without waiting.
  subroutine tuplelog_read_all(process, template, tuples, max_count, stat)
    type(tuplelog_process), intent(inout) :: process
    type(tuplelog_tuple), intent(in) :: template
    type(tuplelog_tuple), allocatable, intent(inout) :: tuples(:)
    integer, intent(in), optional :: max_count
    integer, intent(out), optional :: stat
    call match_many(c_read_all, process, template, tuples, max_count, stat)
  end subroutine

  !> Logs `value`, and replaces it with the value of the first execution of this call. It is a
  !> scalar, or a tuple whose one field is the value.
  subroutine tuplelog_record(process, value, stat)
    type(tuplelog_process), intent(inout) :: process
    class(*), intent(inout) :: value
    integer, intent(out), optional :: stat
    type(tuplelog_tuple), target :: tuple
    type(c_matches) :: matches
    call report_status(c_record(process%handle, view_value(value, tuple), matches), stat)
    if (matches%tuple_count == 0) return
    call copy_only_value(matches, value, stat)
    call close_after_failed_copy(process, tuplelog_status_failed, stat)
  end subroutine

  !> Adds the process `name` to the job. It runs the words of `command`, without a shell.
  !> That opens `stream_count` streams: 1 by default, and 0 if it never opens.
  !> It has `slots_per_machine` slots on each of `machine_count` machines, and reserves the rest on each.
  subroutine tuplelog_spawn(process, name, command, stat, stream_count, machine_count, slots_per_machine, &
                            cores, memory_bytes, gpus)
    type(tuplelog_process), intent(inout) :: process
    character(*), intent(in) :: name, command(:)
    integer, intent(out), optional :: stat
    integer, intent(in), optional :: stream_count, machine_count, slots_per_machine, cores, gpus
    integer(c_int64_t), intent(in), optional :: memory_bytes
    integer(c_int64_t) :: byte_count
    type(c_string), target :: strings(0:size(command))
    type(c_ptr) :: c_name, words(size(command))
    integer :: i
    c_name = convert_string(name, strings(0))
    do i = 1, size(command)
      words(i) = convert_string(command(i), strings(i))
    end do
    byte_count = 0
    if (present(memory_bytes)) byte_count = memory_bytes
    call report_status(c_spawn(process%handle, c_name, words, size(words, kind=c_size_t), &
                               get_count(1, stream_count), get_count(1, machine_count), &
                               get_count(1, slots_per_machine), get_count(0, cores), byte_count, &
                               get_count(0, gpus)), stat)
  end subroutine

  pure integer(c_int64_t) function get_count(default_count, count)
    integer, intent(in) :: default_count
    integer, intent(in), optional :: count
    get_count = default_count
    if (present(count)) get_count = count
  end function

  pure type(c_ptr) function get_handle(process)
    type(tuplelog_process), intent(in) :: process
    get_handle = c_null_ptr
    if (process%checksum == compute_checksum(process%handle)) get_handle = process%handle
  end function

  pure integer(c_int32_t) function compute_checksum(handle)
    type(c_ptr), intent(in) :: handle
    integer(c_int32_t), parameter :: salt = 1540483477
    compute_checksum = ieor(int(ibits(transfer(handle, 0_c_intptr_t), 3, 31), c_int32_t), salt)
  end function

  !> No replay repeats what was written before a checkpoint or `tuplelog_finish`. After a write error, the
  !> next call on `process` fails.
  subroutine flush_units(process)
    type(tuplelog_process), intent(in) :: process
    integer :: ignored_status
    if (is_in_io_statement()) return
    flush (output_unit, iostat=ignored_status)
    if (.not. c_associated(process%handle)) return
    ignored_status = c_flush_files(process%handle, c_funloc(find_file_unit), c_funloc(flush_file_unit))
  end subroutine

  !> Returns the unit of `descriptor`, or -1. gfortran's `call flush()` skips the units from `newunit=`.
  !> `inquire` blocks within an I/O statement on that file. It omits an asynchronous unit, whose `flush`
  !> would consume a pending error, and then leave the unit locked.
  recursive integer(c_int) function find_file_unit(descriptor) result(unit) bind(c, name="tuplelog_find_file_unit")
    integer(c_int), value :: descriptor
    character(32) :: path, mode
    integer :: status
    mode = "NO"
    write (path, '(a, i0)') "/proc/self/fd/", descriptor
    inquire (file=trim(path), number=unit, asynchronous=mode, iostat=status)
    if (status /= 0 .or. mode == "YES") unit = -1
  end function

  !> gfortran reports a failed flush only in `errno`.
  subroutine flush_file_unit(unit) bind(c, name="tuplelog_flush_file_unit")
    integer(c_int), value :: unit
    integer :: ignored_status
    flush (unit, iostat=ignored_status)
  end subroutine

  !> Only the log has a result that did not fit its variable, so no checkpoint or finish may follow.
  !> Unless `stat` is 0, this ends the session. `stat` and every later call then get `status`.
  subroutine close_after_failed_copy(process, status, stat)
    type(tuplelog_process), intent(inout) :: process
    integer(c_int), intent(in) :: status
    integer, intent(inout), optional :: stat
    if (.not. present(stat)) return
    if (stat == tuplelog_status_ok) return
    call c_fail_process(process%handle, logical(status == tuplelog_status_collective, c_bool))
    process%has_failed_copy = .true.
    stat = status
  end subroutine

  subroutine put_fields(process, fields, stat)
    type(tuplelog_process), intent(inout) :: process
    type(c_field), intent(in) :: fields(:)
    integer, intent(out), optional :: stat
    call report_status(c_put(process%handle, fields, size(fields, kind=c_size_t)), stat)
  end subroutine

  subroutine match_fields(operation, process, fields, matches, timeout, stat)
    procedure(c_timed_call) :: operation
    type(tuplelog_process), intent(inout) :: process
    type(c_field), intent(in) :: fields(:)
    type(c_matches), intent(out) :: matches
    real(real64), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    real(c_double) :: seconds
    integer(c_int) :: status
    seconds = huge(seconds)
    if (present(timeout)) seconds = timeout
    status = operation(process%handle, fields, size(fields, kind=c_size_t), seconds, matches)
    call report_status(status, stat)
  end subroutine

  subroutine match_many(operation, process, template, tuples, max_count, stat)
    procedure(c_counted_call) :: operation
    type(tuplelog_process), intent(inout) :: process
    type(tuplelog_tuple), intent(in), target :: template
    type(tuplelog_tuple), allocatable, intent(inout) :: tuples(:)
    integer, intent(in), optional :: max_count
    integer, intent(out), optional :: stat
    type(c_matches) :: matches
    integer(c_size_t) :: field_count, limit
    integer(c_int) :: status
    field_count = tuplelog_field_count(template)
    ! C reads -1 as SIZE_MAX, which is no limit, so a negative `max_count` must not reach it.
    limit = -1
    if (present(max_count)) limit = max(max_count, 0)
    status = operation(process%handle, view_fields(template), field_count, limit, matches)
    call report_status(status, stat)
    call copy_matches(matches, tuples, stat)
  end subroutine

  !> Returns `text` without its trailing blanks as a C string, which `storage` holds.
  type(c_ptr) function convert_string(text, storage)
    character(*), intent(in) :: text
    type(c_string), intent(out), target :: storage
    storage%text = trim(text) // c_null_char
    convert_string = c_loc(storage%text)
  end function
end module
