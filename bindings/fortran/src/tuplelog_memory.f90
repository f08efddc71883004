!> The kind of memory that holds an address.
module tuplelog_memory
  use, intrinsic :: iso_c_binding, only: c_int, c_intptr_t, c_size_t
  use, intrinsic :: iso_fortran_env, only: int64
  implicit none
  private
  public :: is_mapped, is_static, is_on_stack

  interface
    integer(c_int) function c_getpagesize() bind(c, name="getpagesize")
      import
    end function

    integer(c_int) function c_msync(address, length, flags) bind(c, name="msync")
      import
      integer(c_intptr_t), value :: address
      integer(c_size_t), value :: length
      integer(c_int), value :: flags
    end function

    integer(c_int) function c_dladdr(address, information) bind(c, name="dladdr")
      import
      integer(c_intptr_t), value :: address
      integer(c_intptr_t), intent(out) :: information(4)
    end function

    integer(c_intptr_t) function c_pthread_self() bind(c, name="pthread_self")
      import
    end function

    integer(c_int) function c_get_attributes(thread, attributes) bind(c, name="pthread_getattr_np")
      import
      integer(c_intptr_t), value :: thread
      integer(c_intptr_t), intent(out) :: attributes(*)
    end function

    integer(c_int) function c_get_stack(attributes, address, length) bind(c, name="pthread_attr_getstack")
      import
      integer(c_intptr_t), intent(in) :: attributes(*)
      integer(c_intptr_t), intent(out) :: address
      integer(c_size_t), intent(out) :: length
    end function

    integer(c_int) function c_destroy_attributes(attributes) bind(c, name="pthread_attr_destroy")
      import
      integer(c_intptr_t), intent(inout) :: attributes(*)
    end function
  end interface

contains

  !> `MS_ASYNC` has no effect on Linux, but fails if a page of the range is not mapped.
  logical function is_mapped(first_address, last_address)
    integer(int64), intent(in) :: first_address, last_address
    integer(c_int), parameter :: ms_async = 1
    integer(int64) :: page_address
    page_address = first_address - modulo(first_address, int(c_getpagesize(), int64))
    is_mapped = c_msync(page_address, last_address - page_address + 1, ms_async) == 0
  end function

  !> Returns whether `address` is in a segment of the program or of a shared library.
  logical function is_static(address)
    integer(int64), intent(in) :: address
    integer(c_intptr_t) :: information(4)
    is_static = c_dladdr(address, information) /= 0
  end function

  !> Returns whether `address` is on the stack of this thread.
  logical function is_on_stack(address)
    integer(int64), intent(in) :: address
    ! A `pthread_attr_t` has at most 64 bytes.
    integer(c_intptr_t) :: attributes(8), first_address
    integer(c_size_t) :: length
    integer(c_int) :: ignored_status
    is_on_stack = .false.
    if (c_get_attributes(c_pthread_self(), attributes) /= 0) return
    if (c_get_stack(attributes, first_address, length) == 0) &
      is_on_stack = address >= first_address .and. address - first_address < length
    ignored_status = c_destroy_attributes(attributes)
  end function
end module
