!> Checkpoints of named variables, of files, of directories and of bytes.
module tuplelog_checkpoints
  use, intrinsic :: iso_fortran_env, only: int8, real32
  use tuplelog_bounds
  use tuplelog_c_api
  use tuplelog_calls
  use tuplelog_errors
  use tuplelog_raw_bytes
  use tuplelog_real32
  use tuplelog_tuples
  implicit none
  private
  public :: tuplelog_is_checkpoint_due, tuplelog_has_checkpoint
  public :: tuplelog_add_variable, tuplelog_checkpoint_variables, tuplelog_restore_variable
  public :: tuplelog_checkpoint_file, tuplelog_restore_file, tuplelog_restart_path
  public :: tuplelog_checkpoint, tuplelog_restored_checkpoint
  public :: tuplelog_is_suspend_requested, tuplelog_suspend, tuplelog_suspend_variables
  public :: tuplelog_suspend_file
  public :: tuplelog_checkpoint_directory, tuplelog_restore_directory, tuplelog_suspend_directory
  public :: add_array_field, restore_variable_field, restore_bounds, checkpoint_bytes, suspend_with_bytes

  !> Copies a scalar, an array or the one field of a tuple into the next checkpoint of variables.
  interface tuplelog_add_variable
    module procedure add_variable_value
  end interface

  !> Copies a variable of the restored checkpoint to a scalar, to an array of the same type and
  !> shape, or to a tuple of one field.
  interface tuplelog_restore_variable
    module procedure restore_variable_value
  end interface

  !> Copies `bytes` as the state after the last call, and uploads them in the background. With `wait`
  !> it returns once they are committed. `is_plain_data` declares that they hold no address.
  interface tuplelog_checkpoint
    subroutine tuplelog_checkpoint_bytes(process, bytes, wait, stat, is_plain_data)
      import
      type(tuplelog_process), intent(inout) :: process
      integer(int8), intent(in), contiguous :: bytes(:)
      logical, intent(in), optional :: wait, is_plain_data
      integer, intent(out), optional :: stat
    end subroutine
  end interface

  !> Commits `bytes` as `tuplelog_checkpoint` does, and exits with 75 without finishing the process.
  interface tuplelog_suspend
    subroutine tuplelog_suspend_bytes(process, bytes, stat, is_plain_data)
      import
      type(tuplelog_process), intent(inout) :: process
      integer(int8), intent(in), contiguous :: bytes(:)
      integer, intent(out), optional :: stat
      logical, intent(in), optional :: is_plain_data
    end subroutine
  end interface

contains

  !> Returns whether to checkpoint now. The answer must decide nothing else.
  logical function tuplelog_is_checkpoint_due(process)
    type(tuplelog_process), intent(in) :: process
    tuplelog_is_checkpoint_due = c_is_checkpoint_due(get_handle(process))
  end function

  !> Returns whether the open has restored a checkpoint.
  logical function tuplelog_has_checkpoint(process)
    type(tuplelog_process), intent(in) :: process
    type(process_identity) :: identity
    identity = get_identity(process, "tuplelog_has_checkpoint")
    tuplelog_has_checkpoint = identity%has_checkpoint
  end function

  subroutine add_variable_value(process, name, value, stat)
    type(tuplelog_process), intent(inout) :: process
    character(*), intent(in) :: name
    class(*), intent(in) :: value
    integer, intent(out), optional :: stat
    type(tuplelog_tuple), target :: tuple
    type(c_string), target :: storage
    call report_status(c_add_variable(get_handle(process), convert_string(name, storage), &
                                      view_value(value, tuple)), stat)
  end subroutine

  !> Like `tuplelog_checkpoint`, with the variables that were added since the last call of this.
  subroutine tuplelog_checkpoint_variables(process, wait, stat)
    type(tuplelog_process), intent(inout) :: process
    logical, intent(in), optional :: wait
    integer, intent(out), optional :: stat
    call flush_units(process)
    call report_status(c_checkpoint_variables(get_handle(process), convert_flag(wait)), stat)
  end subroutine

  subroutine restore_variable_value(process, name, value, stat)
    type(tuplelog_process), intent(inout) :: process
    character(*), intent(in) :: name
    class(*), intent(inout) :: value
    integer, intent(out), optional :: stat
    type(c_matches) :: matches
    call restore_variable_field(process, name, get_field_type(value), matches, stat)
    if (is_rounded(matches, value)) then
      call c_free_matches(matches)
      call reject_argument('variable "' // trim(name) // '" would be rounded in a real(real32); ' // &
                           'restore it to a real(real64)', stat)
    end if
    call copy_only_value(matches, value, stat)
  end subroutine

  logical function is_rounded(matches, value)
    type(c_matches), intent(in) :: matches
    class(*), intent(in) :: value
    type(c_field), pointer :: fields(:)
    is_rounded = .false.
    if (matches%tuple_count == 0) return
    select type (value)
    type is (real(real32))
      fields => view_match(matches, 1)
      is_rounded = is_rounded_in_real32(fields(1)%real)
    end select
  end function

  !> Like `tuplelog_checkpoint`, with the contents of the file `path`, which must be closed.
  subroutine tuplelog_checkpoint_file(process, path, wait, stat)
    type(tuplelog_process), intent(inout) :: process
    character(*), intent(in) :: path
    logical, intent(in), optional :: wait
    integer, intent(out), optional :: stat
    type(c_string), target :: storage
    call flush_units(process)
    call report_status(c_checkpoint_file(get_handle(process), convert_string(path, storage), &
                                         convert_flag(wait)), stat)
  end subroutine

  pure integer function measure_restart_path(process) result(length)
    type(tuplelog_process), intent(in) :: process
    type(c_ptr) :: address
    call c_restart_path(get_handle(process), address)
    length = 0
    if (c_associated(address)) length = int(c_strlen(address))
  end function

  !> Returns a path for a restart file or directory that no other handle uses. Calls must not depend on it.
  function tuplelog_restart_path(process) result(path)
    type(tuplelog_process), intent(in) :: process
    ! The length is not deferred, for the reason in `tuplelog_last_error`.
    character(measure_restart_path(process)) :: path
    type(c_ptr) :: address
    call c_restart_path(get_handle(process), address)
    if (len(path) == 0 .or. .not. c_associated(address)) call stop_with_error(tuplelog_last_error())
    call copy_c_string(address, path)
  end function

  !> Replaces the file `path` with the restored checkpoint, if there is one.
  subroutine tuplelog_restore_file(process, path, is_restored, stat)
    type(tuplelog_process), intent(inout) :: process
    character(*), intent(in) :: path
    logical, intent(out) :: is_restored
    integer, intent(out), optional :: stat
    type(c_string), target :: storage
    logical(c_bool) :: flag
    call report_status(c_restore_file(get_handle(process), convert_string(path, storage), flag), stat)
    is_restored = flag
  end subroutine

  subroutine checkpoint_bytes(process, length, bytes, wait, stat, is_plain_data)
    type(tuplelog_process), intent(inout) :: process
    integer(c_size_t), intent(in) :: length
    integer(int8), intent(in) :: bytes(length)
    logical, intent(in), optional :: wait
    integer, intent(out), optional :: stat
    logical, intent(in), optional :: is_plain_data
    if (.not. check_raw_bytes(bytes, is_plain_data, stat)) return
    call flush_units(process)
    call report_status(c_checkpoint(get_handle(process), bytes, length, convert_flag(wait)), stat)
  end subroutine

  !> Copies the checkpoint to resume from. Without one, `bytes` is not allocated.
  subroutine tuplelog_restored_checkpoint(process, bytes)
    type(tuplelog_process), intent(in) :: process
    integer(int8), allocatable, intent(out) :: bytes(:)
    integer(int8), pointer, contiguous :: checkpoint(:)
    integer(c_size_t) :: length
    type(c_ptr) :: address
    call require_open_process(process, "tuplelog_restored_checkpoint")
    address = c_restored_checkpoint(get_handle(process), length)
    if (.not. c_associated(address)) return
    call c_f_pointer(address, checkpoint, [length])
    bytes = checkpoint
  end subroutine

  !> Sets `is_requested` to whether the job is being suspended. The answer is logged.
  subroutine tuplelog_is_suspend_requested(process, is_requested, stat)
    type(tuplelog_process), intent(inout) :: process
    logical, intent(out) :: is_requested
    integer, intent(out), optional :: stat
    logical(c_bool) :: flag
    call report_status(c_is_suspend_requested(get_handle(process), flag), stat)
    is_requested = flag
  end subroutine

  subroutine suspend_with_bytes(process, length, bytes, stat, is_plain_data)
    type(tuplelog_process), intent(inout) :: process
    integer(c_size_t), intent(in) :: length
    integer(int8), intent(in) :: bytes(length)
    integer, intent(out), optional :: stat
    logical, intent(in), optional :: is_plain_data
    if (.not. check_raw_bytes(bytes, is_plain_data, stat)) return
    call flush_units(process)
    call report_status(c_suspend(get_handle(process), bytes, length), stat)
  end subroutine

  !> Like `tuplelog_suspend`, with the variables that were added since the last checkpoint of them.
  subroutine tuplelog_suspend_variables(process, stat)
    type(tuplelog_process), intent(inout) :: process
    integer, intent(out), optional :: stat
    call flush_units(process)
    call report_status(c_suspend_variables(get_handle(process)), stat)
  end subroutine

  !> Like `tuplelog_suspend`, with the contents of the file `path`, which must be closed.
  subroutine tuplelog_suspend_file(process, path, stat)
    type(tuplelog_process), intent(inout) :: process
    character(*), intent(in) :: path
    integer, intent(out), optional :: stat
    type(c_string), target :: storage
    call flush_units(process)
    call report_status(c_suspend_file(get_handle(process), convert_string(path, storage)), stat)
  end subroutine

  !> Like `tuplelog_checkpoint`, with the tree below the directory `path`, whose files must be closed.
  subroutine tuplelog_checkpoint_directory(process, path, wait, stat)
    type(tuplelog_process), intent(inout) :: process
    character(*), intent(in) :: path
    logical, intent(in), optional :: wait
    integer, intent(out), optional :: stat
    type(c_string), target :: storage
    call flush_units(process)
    call report_status(c_checkpoint_directory(get_handle(process), convert_string(path, storage), &
                                              convert_flag(wait)), stat)
  end subroutine

  !> Replaces the directory `path` with the tree of the restored checkpoint, if there is one.
  subroutine tuplelog_restore_directory(process, path, is_restored, stat)
    type(tuplelog_process), intent(inout) :: process
    character(*), intent(in) :: path
    logical, intent(out) :: is_restored
    integer, intent(out), optional :: stat
    type(c_string), target :: storage
    logical(c_bool) :: flag
    call report_status(c_restore_directory(get_handle(process), convert_string(path, storage), flag), stat)
    is_restored = flag
  end subroutine

  !> Like `tuplelog_suspend`, with the tree below the directory `path`, whose files must be closed.
  subroutine tuplelog_suspend_directory(process, path, stat)
    type(tuplelog_process), intent(inout) :: process
    character(*), intent(in) :: path
    integer, intent(out), optional :: stat
    type(c_string), target :: storage
    call flush_units(process)
    call report_status(c_suspend_directory(get_handle(process), convert_string(path, storage)), stat)
  end subroutine

  subroutine add_array_field(process, name, field, bounds, stat)
    type(tuplelog_process), intent(inout) :: process
    character(*), intent(in) :: name
    type(c_field), intent(in) :: field
    type(array_bounds), intent(in), target :: bounds
    integer, intent(out), optional :: stat
    type(c_string), target :: storage
    type(c_ptr) :: text, lower_bounds
    integer(int8), pointer, contiguous :: bytes(:)
    ! An expression has unknown bounds, and may be the `transfer` of a derived type.
    if (bounds%state == tuplelog_bounds_unknown .and. field%length > 0) then
      call c_f_pointer(field%data, bytes, [field%length])
      if (.not. check_raw_bytes(bytes, .true., stat)) return
    end if
    text = convert_string(name, storage)
    lower_bounds = c_null_ptr
    if (bounds%state == tuplelog_bounds_known) lower_bounds = c_loc(bounds%lower)
    if (bounds%state == tuplelog_bounds_none) then
      call report_status(c_add_variable(get_handle(process), text, field), stat)
    else
      call report_status(c_add_bounded_array(get_handle(process), text, field, lower_bounds), stat)
    end if
  end subroutine

  type(array_bounds) function restore_bounds(process, name, rank) result(bounds)
    type(tuplelog_process), intent(in) :: process
    character(*), intent(in) :: name
    integer, intent(in) :: rank
    type(c_string), target :: storage
    bounds%lower = 1
    bounds%state = c_restore_bounds(get_handle(process), convert_string(name, storage), &
                                    bounds%lower, int(rank, c_size_t))
  end function

  subroutine restore_variable_field(process, name, field_type, matches, stat)
    type(tuplelog_process), intent(inout) :: process
    character(*), intent(in) :: name
    integer(c_int), intent(in) :: field_type
    type(c_matches), intent(out) :: matches
    integer, intent(out), optional :: stat
    type(c_string), target :: storage
    call report_status(c_restore_variable(get_handle(process), convert_string(name, storage), &
                                          field_type, matches), stat)
  end subroutine

  logical(c_bool) function convert_flag(flag)
    logical, intent(in), optional :: flag
    convert_flag = .false.
    if (present(flag)) convert_flag = flag
  end function
end module
