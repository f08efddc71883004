! Puts the file of its first argument, takes it to that of its second one, and reads a slice.
program transfers
  use tuplelog
  implicit none
  call run_calls()
contains
  subroutine run_calls()
    type(tuplelog_process) :: process
    type(tuplelog_tuple) :: match
    character(4096) :: source, destination
    integer :: day, status, i, elements(3, 4)
    integer, allocatable :: slice(:, :)
    call get_command_argument(1, source)
    call get_command_argument(2, destination)
    call tuplelog_open(process)
    call tuplelog_put_file(process, tuplelog_fields("day", 7), source)
    call tuplelog_take_file(process, tuplelog_fields("day", tuplelog_any_int), destination, match)
    call tuplelog_get(match, 2, day)
    if (day /= 7) error stop "take_file"
    call tuplelog_read_file(process, tuplelog_fields("day", 7), destination, match, timeout=0d0)
    if (tuplelog_field_count(match) /= 0) error stop "read_file"

    elements = reshape([(i, i=1, 12)], [3, 4])
    call tuplelog_put(process, tuplelog_fields("field"), elements)
    call tuplelog_read_slice(process, tuplelog_fields("field", tuplelog_any_array), [2, 1], [3, 4], match, step=[1, 2])
    call tuplelog_get(match, 2, slice)
    if (any(shape(slice) /= [2, 2]) .or. any(slice /= elements(2:3, 1:4:2))) error stop "read_slice"
    call tuplelog_read_slice(process, tuplelog_fields("field", tuplelog_any_array), [0], [1], match, stat=status)
    if (status /= tuplelog_status_invalid_argument) error stop "lower bound"

    ! A composite is no plain array, and can be passed on.
    call tuplelog_take(process, tuplelog_fields("composite", tuplelog_any_array), match)
    call tuplelog_get(match, 2, slice, stat=status)
    if (status /= tuplelog_status_invalid_argument) error stop "composite"
    call tuplelog_put(process, match)
    call tuplelog_close(process)
  end subroutine
end program
