! Publishes its first argument as the file of its second one, and exits without `finish`.
program publish
  use tuplelog
  implicit none
  call publish_text()
contains
  subroutine publish_text()
    type(tuplelog_process) :: process
    character(4096) :: text, path
    character(:), allocatable :: staging_path
    integer :: unit
    call get_command_argument(1, text)
    call get_command_argument(2, path)
    call tuplelog_open(process)
    call tuplelog_create_staging_path(process, path, staging_path)
    open (newunit=unit, file=staging_path, status="new")
    write (unit, '(a)') trim(text)
    close (unit)
    call tuplelog_publish(process, path)
    call tuplelog_close(process)
  end subroutine
end program
