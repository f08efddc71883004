!> The members of a collective.
module tuplelog_groups
  use tuplelog_c_api
  use tuplelog_calls
  implicit none
  private
  public :: tuplelog_group, tuplelog_get_group_rank, find_group_rank, group_storage, convert_group

  !> An ordered list that each member gives. The rank of a member is its index, from 0.
  type :: tuplelog_group
    private
    !> The name of the group and of each named member. Each ends with a NUL.
    character(kind=c_char), allocatable :: names(:)
    integer(c_int64_t), allocatable :: job_ranks(:)
  end type

  !> Takes a name, and an array of job ranks or of process names.
  interface tuplelog_group
    module procedure create_group_of_ranks, create_group_of_names
  end interface

  type :: group_storage
    private
    type(tuplelog_group) :: group
    type(c_ptr), allocatable :: names(:)
    type(c_group) :: view
  end type

contains

  type(tuplelog_group) function create_group_of_ranks(name, members) result(group)
    character(*), intent(in) :: name
    integer, intent(in) :: members(:)
    group = create_group_of_names(name, [character ::])
    allocate (group%job_ranks(size(members)))
    group%job_ranks(:) = members
  end function

  type(tuplelog_group) function create_group_of_names(name, members) result(group)
    character(*), intent(in) :: name, members(:)
    integer :: i, length
    allocate (group%names(len_trim(name) + 1 + sum(len_trim(members) + 1)))
    length = 0
    call append_name(name)
    do i = 1, size(members)
      call append_name(members(i))
    end do
  contains
    !> A NUL within `text` becomes another control character, which the library refuses.
    subroutine append_name(text)
      character(*), intent(in) :: text
      integer :: j
      do j = 1, len_trim(text)
        group%names(length + j) = max(text(j:j), achar(1))
      end do
      length = length + len_trim(text) + 1
      group%names(length) = c_null_char
    end subroutine
  end function

  !> Returns the index of `process` in `group`, from 0, or -1 if it is no member. It makes no call.
  integer function tuplelog_get_group_rank(process, group) result(rank)
    type(tuplelog_process), intent(in) :: process
    type(tuplelog_group), intent(in), optional :: group
    if (present(group) .or. c_associated(get_handle(process))) then
      call require_open_process(process, "tuplelog_get_group_rank")
      rank = find_group_rank(process, group)
    else
      rank = tuplelog_rank(process)
    end if
  end function

  !> Like `tuplelog_get_group_rank`, but returns -1 if `process` is closed.
  integer function find_group_rank(process, group) result(rank)
    type(tuplelog_process), intent(in) :: process
    type(tuplelog_group), intent(in), optional :: group
    type(group_storage), target :: storage
    rank = int(c_get_group_rank(get_handle(process), convert_group(group, storage)))
  end function

  !> Returns null without `group`, and otherwise its form in C, which `storage` holds.
  type(c_ptr) function convert_group(group, storage)
    type(tuplelog_group), intent(in), optional :: group
    type(group_storage), intent(out), target :: storage
    integer :: i
    convert_group = c_null_ptr
    if (.not. present(group)) return
    convert_group = c_loc(storage%view)
    if (.not. allocated(group%names)) return
    storage%group = group
    storage%view%name = c_loc(storage%group%names)
    allocate (storage%names(count(group%names == c_null_char)))
    do i = 2, size(group%names)
      if (group%names(i - 1) /= c_null_char) cycle
      storage%view%size = storage%view%size + 1
      storage%names(storage%view%size) = c_loc(storage%group%names(i))
    end do
    storage%view%process_names = c_loc(storage%names)
    if (.not. allocated(group%job_ranks)) return
    storage%view%size = size(group%job_ranks)
    if (storage%view%size > 0) storage%view%job_ranks = c_loc(storage%group%job_ranks)
  end function
end module
