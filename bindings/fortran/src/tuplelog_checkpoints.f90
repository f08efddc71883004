!> Checkpoints of named variables, of files and of bytes.
module tuplelog_checkpoints
  use, intrinsic :: iso_fortran_env, only: int8
  use tuplelog_c_api
  use tuplelog_calls
  use tuplelog_descriptors
  use tuplelog_errors
  use tuplelog_tuples
  implicit none
  private
  public :: tuplelog_is_checkpoint_due, tuplelog_has_checkpoint
  public :: tuplelog_add_variable, tuplelog_checkpoint_variables, tuplelog_restore_variable
  public :: tuplelog_checkpoint_file, tuplelog_restore_file
  public :: tuplelog_checkpoint, tuplelog_restored_checkpoint
  public :: add_variable_field, restore_variable_field

  !> Copies a scalar, an array or the one field of a tuple into the next checkpoint of variables.
  interface tuplelog_add_variable
    module procedure add_variable_value
  end interface

  !> Copies a variable of the restored checkpoint to a scalar, to an array of the same type and
  !> shape, or to a tuple of one field.
  interface tuplelog_restore_variable
    module procedure restore_variable_value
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
    integer(c_size_t) :: length
    tuplelog_has_checkpoint = c_associated(c_restored_checkpoint(get_handle(process), length))
  end function

  subroutine add_variable_value(process, name, value, stat)
    type(tuplelog_process), intent(inout) :: process
    character(*), intent(in) :: name
    class(*), intent(in) :: value
    integer, intent(out), optional :: stat
    type(tuplelog_tuple), target :: tuple
    call add_variable_field(process, name, view_value(value, tuple), stat)
  end subroutine

  !> Like `tuplelog_checkpoint`, with the variables that were added since the last call of this.
  subroutine tuplelog_checkpoint_variables(process, wait, stat)
    type(tuplelog_process), intent(inout) :: process
    logical, intent(in), optional :: wait
    integer, intent(out), optional :: stat
    call flush_output_unit()
    call report_status(c_checkpoint_variables(get_handle(process), convert_flag(wait)), stat)
  end subroutine

  subroutine restore_variable_value(process, name, value, stat)
    type(tuplelog_process), intent(inout) :: process
    character(*), intent(in) :: name
    class(*), intent(inout) :: value
    integer, intent(out), optional :: stat
    type(c_matches) :: matches
    call restore_variable_field(process, name, get_field_type(value), matches, stat)
    call copy_only_value(matches, value, stat)
  end subroutine

  !> Like `tuplelog_checkpoint`, with the contents of the file `path`, which must be closed.
  subroutine tuplelog_checkpoint_file(process, path, wait, stat)
    type(tuplelog_process), intent(inout) :: process
    character(*), intent(in) :: path
    logical, intent(in), optional :: wait
    integer, intent(out), optional :: stat
    type(c_string), target :: storage
    logical :: is_open
    inquire (file=path, opened=is_open)
    if (is_open) call stop_with_error( &
      "restart file " // trim(path) // " is open, so it may be incomplete; close it first")
    call flush_output_unit()
    call report_status(c_checkpoint_file(get_handle(process), convert_string(path, storage), &
                                         convert_flag(wait)), stat)
  end subroutine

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

  !> Copies `bytes` as the state after the last call, and uploads them in the background. With `wait`
  !> it returns once they are committed. During replay it does nothing.
  subroutine tuplelog_checkpoint(process, bytes, wait, stat)
    type(tuplelog_process), intent(inout) :: process
    integer(int8), intent(in), contiguous :: bytes(:)
    logical, intent(in), optional :: wait
    integer, intent(out), optional :: stat
    call refuse_descriptors(bytes)
    call flush_output_unit()
    call report_status(c_checkpoint(get_handle(process), bytes, size(bytes, kind=c_size_t), &
                                    convert_flag(wait)), stat)
  end subroutine

  !> Copies the checkpoint to resume from. Without one, `bytes` is not allocated.
  subroutine tuplelog_restored_checkpoint(process, bytes)
    type(tuplelog_process), intent(in) :: process
    integer(int8), allocatable, intent(out) :: bytes(:)
    integer(int8), pointer, contiguous :: checkpoint(:)
    integer(c_size_t) :: length
    type(c_ptr) :: address
    address = c_restored_checkpoint(get_handle(process), length)
    if (.not. c_associated(address)) return
    call c_f_pointer(address, checkpoint, [length])
    bytes = checkpoint
  end subroutine

  subroutine add_variable_field(process, name, field, stat)
    type(tuplelog_process), intent(inout) :: process
    character(*), intent(in) :: name
    type(c_field), intent(in) :: field
    integer, intent(out), optional :: stat
    type(c_string), target :: storage
    call report_status(c_add_variable(get_handle(process), convert_string(name, storage), field), stat)
  end subroutine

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
