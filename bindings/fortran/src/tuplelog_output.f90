!> Output files.
module tuplelog_output
  use tuplelog_c_api
  use tuplelog_calls
  use tuplelog_errors
  implicit none
  private
  public :: tuplelog_create_staging_path, tuplelog_publish

contains

  !> Gets the path at which to write the file for `tuplelog_publish` of `path`. Calls must not depend
  !> on it. It is empty after an error.
  subroutine tuplelog_create_staging_path(process, path, staging_path, stat)
    type(tuplelog_process), intent(inout) :: process
    character(*), intent(in) :: path
    character(:), allocatable, intent(out) :: staging_path
    integer, intent(out), optional :: stat
    type(c_string), target :: storage
    type(c_ptr) :: address
    call report_status(c_create_staging_path(get_handle(process), convert_string(path, storage), address), stat)
    staging_path = ''
    if (.not. c_associated(address)) return
    staging_path = repeat(' ', int(c_strlen(address)))
    call copy_c_string(address, staging_path)
  end subroutine

  !> Renames the closed file at the staging path of `path` to `path`, durably and in order.
  subroutine tuplelog_publish(process, path, stat)
    type(tuplelog_process), intent(inout) :: process
    character(*), intent(in) :: path
    integer, intent(out), optional :: stat
    type(c_string), target :: storage
    call report_status(c_publish(get_handle(process), convert_string(path, storage)), stat)
  end subroutine
end module
