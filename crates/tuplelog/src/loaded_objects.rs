//! The names and the symbols of the executable and of the shared libraries in this OS process.

use std::ffi::{CStr, CString, c_int, c_void};
use std::{mem, slice};

const DT_STRTAB: usize = 5;
const DT_STRSZ: usize = 10;
const DT_SONAME: usize = 14;

pub(crate) struct LoadedObject<'a> {
    /// That of the executable is empty.
    pub path: &'a CStr,
    /// Its `DT_SONAME`, or nothing. `path` may be a link with another name, such as `libcblas.so.3` for OpenBLAS.
    pub soname: &'a [u8],
    /// The names of its imported and exported symbols, each with a null byte.
    symbol_names: &'a [u8],
}

impl LoadedObject<'_> {
    /// Returns whether the file name of `path`, or `soname`, starts with `prefix`.
    pub fn has_file_name_prefix(&self, prefix: &str) -> bool {
        let name = self.path.to_bytes().rsplit(|&byte| byte == b'/').next();
        name.into_iter().chain([self.soname]).any(|name| name.starts_with(prefix.as_bytes()))
    }

    /// Returns whether the name of an imported or exported symbol ends with `suffix`.
    pub fn has_symbol_suffix(&self, suffix: &CStr) -> bool {
        let (names, suffix) = (self.symbol_names, suffix.to_bytes_with_nul());
        // SAFETY: each pointer is followed by the length of its slice.
        let address = unsafe {
            libc::memmem(names.as_ptr().cast(), names.len(), suffix.as_ptr().cast(), suffix.len())
        };
        !address.is_null()
    }
}

/// `visit` must not load or unload a library.
pub(crate) fn visit_loaded_objects(mut visit: &mut dyn FnMut(LoadedObject<'_>)) {
    unsafe extern "C" fn visit_object(
        object: *mut libc::dl_phdr_info,
        _: usize,
        visit: *mut c_void,
    ) -> c_int {
        // SAFETY: `visit` is the argument below, and the object stays mapped during this call.
        unsafe {
            let (path, symbol_names) =
                (CStr::from_ptr((*object).dlpi_name), find_string_table(&*object));
            let soname = find_dynamic_value(&*object, DT_SONAME)
                .and_then(|offset| CStr::from_bytes_until_nul(symbol_names.get(offset..)?).ok())
                .map_or(&[][..], CStr::to_bytes);
            (*visit.cast::<&mut dyn FnMut(LoadedObject<'_>)>())(LoadedObject {
                path,
                soname,
                symbol_names,
            });
        }
        0
    }
    let _guard = crate::defer_fork();
    // SAFETY: the callback gets a pointer to `visit`, which outlives the call.
    unsafe { libc::dl_iterate_phdr(Some(visit_object), (&raw mut visit).cast()) };
}

/// # Safety
///
/// `object` must be loaded.
unsafe fn find_dynamic_value(object: &libc::dl_phdr_info, expected_tag: usize) -> Option<usize> {
    // SAFETY: the headers and the dynamic segment are mapped. The latter is a list of tags with values, which
    // ends with tag 0.
    unsafe {
        let headers = slice::from_raw_parts(object.dlpi_phdr, object.dlpi_phnum.into());
        let header = headers.iter().find(|header| header.p_type == libc::PT_DYNAMIC)?;
        let base = object.dlpi_addr as usize;
        let entries = base.wrapping_add(header.p_vaddr as usize) as *const [usize; 2];
        let entries = (0..).map(|index| *entries.add(index));
        entries
            .take_while(|[tag, _]| *tag != 0)
            .find_map(|[tag, value]| (tag == expected_tag).then_some(value))
    }
}

/// # Safety
///
/// `object` must be loaded.
unsafe fn find_string_table(object: &libc::dl_phdr_info) -> &[u8] {
    // SAFETY: the string table of a loaded object is mapped.
    unsafe {
        let table = find_dynamic_value(object, DT_STRTAB).zip(find_dynamic_value(object, DT_STRSZ));
        let Some((address, length)) = table else { return &[] };
        let base = object.dlpi_addr as usize;
        // The loader relocates the address only if the segment is writable.
        let address = if address < base { base.wrapping_add(address) } else { address };
        slice::from_raw_parts(address as *const u8, length)
    }
}

/// Keeps a shared library loaded.
pub(crate) struct LibraryHandle(*mut c_void);

impl LibraryHandle {
    /// Lists the loaded libraries whose file name starts with one of `prefixes`.
    pub fn list_libraries(prefixes: &[&str]) -> Vec<Self> {
        let mut paths = Vec::new();
        visit_loaded_objects(&mut |object| {
            if prefixes.iter().any(|prefix| object.has_file_name_prefix(prefix)) {
                paths.push(CString::from(object.path));
            }
        });
        // SAFETY: with `RTLD_NOLOAD`, it runs no constructor.
        let open_library = |path: &CString| unsafe {
            libc::dlopen(path.as_ptr(), libc::RTLD_LAZY | libc::RTLD_NOLOAD)
        };
        paths.iter().map(open_library).filter(|handle| !handle.is_null()).map(Self).collect()
    }

    /// Searches the library and its dependencies.
    ///
    /// # Safety
    ///
    /// `T` must be a pointer or a reference with the type of the symbol, and must not outlive `self`.
    pub unsafe fn find_symbol<T: Copy>(&self, name: &CStr) -> Option<T> {
        // SAFETY: the handle is open, and the caller vouches for `T`.
        unsafe {
            let address = libc::dlsym(self.0, name.as_ptr());
            (!address.is_null()).then(|| mem::transmute_copy(&address))
        }
    }
}

impl Drop for LibraryHandle {
    fn drop(&mut self) {
        // SAFETY: it is the result of `dlopen`.
        unsafe { libc::dlclose(self.0) };
    }
}
