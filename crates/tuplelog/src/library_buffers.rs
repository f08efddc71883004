//! Flushes the files that the shared libraries of HDF5 and NetCDF buffer. A NetCDF-4 file is one of HDF5.
//!
//! Neither library is thread-safe. A parallel file is skipped, because its flush is a collective call.

use std::collections::HashSet;
use std::ffi::{CStr, OsStr, c_char, c_int, c_uint};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::{fs, io, ptr};

use crate::loaded_objects::LibraryHandle;
use crate::{OutputFile, is_only_program_thread, list_output_files};

/// The `hid_t` of HDF5 1.10 and later.
type Hdf5Id = i64;

const H5E_DEFAULT: Hdf5Id = 0;
const H5F_OBJ_ALL: Hdf5Id = 0x1f;
const H5F_OBJ_FILE: c_uint = 1;
const H5F_SCOPE_LOCAL: c_int = 0;
const H5P_DEFAULT: Hdf5Id = 0;
/// The classic formats, without PnetCDF.
const NC_FORMATX_NC3: c_int = 1;
/// The id of a NetCDF file is its index in a table, shifted by this.
const NETCDF_ID_SHIFT: u32 = 16;

/// Flushes the files that `is_selected` accepts, unless the program has another thread.
pub(crate) fn flush_library_files(is_selected: impl Fn(&OutputFile) -> bool) -> io::Result<()> {
    let libraries = LibraryHandle::list_libraries(&["libhdf5", "libnetcdf"]);
    if libraries.is_empty() {
        return Ok(());
    }
    let mut files = list_output_files();
    files.retain(|file| file.descriptor > libc::STDERR_FILENO && is_selected(file));
    if files.is_empty() || !is_only_program_thread() {
        return Ok(());
    }
    // A language binding has the symbols of its dependency, and each Python package may bring its own copy.
    let mut addresses = HashSet::new();
    for library in &libraries {
        // SAFETY: the address is only compared.
        let mut has_new_symbol = |name| unsafe {
            library.find_symbol::<usize>(name).is_some_and(|address| addresses.insert(address))
        };
        if has_new_symbol(c"H5Fflush") {
            flush_hdf5_files(library, &files).transpose()?;
        }
        if has_new_symbol(c"nc_sync") {
            flush_netcdf_files(library, &files).transpose()?;
        }
    }
    Ok(())
}

/// Returns `None` if `library` is too old.
fn flush_hdf5_files(library: &LibraryHandle, files: &[OutputFile]) -> Option<io::Result<()>> {
    // SAFETY: the types are those of the headers. The handle of each driver points to at least an `int`.
    unsafe {
        let get_version: extern "C" fn(&mut c_uint, &mut c_uint, &mut c_uint) -> c_int =
            library.find_symbol(c"H5get_libversion")?;
        let (mut major, mut minor) = (0, 0);
        if get_version(&mut major, &mut minor, &mut 0) < 0 || (major, minor) < (1, 10) {
            return None;
        }
        let count_objects: extern "C" fn(Hdf5Id, c_uint) -> isize =
            library.find_symbol(c"H5Fget_obj_count")?;
        let list_objects: extern "C" fn(Hdf5Id, c_uint, usize, *mut Hdf5Id) -> isize =
            library.find_symbol(c"H5Fget_obj_ids")?;
        // Only a parallel build has it, and it fails for a serial file. `H5Fget_access_plist` would be collective.
        let get_atomicity: Option<extern "C" fn(Hdf5Id, &mut u64) -> c_int> =
            library.find_symbol(c"H5Fget_mpi_atomicity");
        let get_handle: extern "C" fn(Hdf5Id, Hdf5Id, &mut *const c_int) -> c_int =
            library.find_symbol(c"H5Fget_vfd_handle")?;
        let flush_file: extern "C" fn(Hdf5Id, c_int) -> c_int = library.find_symbol(c"H5Fflush")?;

        let file_count = count_objects(H5F_OBJ_ALL, H5F_OBJ_FILE);
        let mut ids = vec![0; usize::try_from(file_count).ok().filter(|&count| count > 0)?];
        let id_count = list_objects(H5F_OBJ_ALL, H5F_OBJ_FILE, ids.len(), ids.as_mut_ptr());
        ids.truncate(usize::try_from(id_count).ok()?);
        let find_file = |id| {
            let mut handle = ptr::null();
            let is_serial = get_atomicity.is_none_or(|get_atomicity| get_atomicity(id, &mut 0) < 0);
            let has_handle = is_serial && get_handle(id, H5P_DEFAULT, &mut handle) >= 0;
            // The handle of the default driver is its descriptor.
            let descriptor = *handle.as_ref().filter(|_| has_handle)?;
            Some((id, files.iter().find(|file| file.descriptor == descriptor)?))
        };
        let find_files = || Vec::from_iter(ids.into_iter().filter_map(find_file));
        for (id, file) in run_without_error_handler(library, find_files)? {
            if flush_file(id, H5F_SCOPE_LOCAL) < 0 {
                return Some(Err(file.describe_error(&io::Error::other("H5Fflush has failed"))));
            }
        }
    }
    Some(Ok(()))
}

/// Keeps HDF5 from printing the errors of `task`, unless the program has set a handler of release 1.6.
fn run_without_error_handler<T>(library: &LibraryHandle, task: impl FnOnce() -> T) -> Option<T> {
    // SAFETY: the types are those of the header, with the handler and its argument as addresses.
    unsafe {
        let is_current: extern "C" fn(Hdf5Id, &mut c_uint) -> c_int =
            library.find_symbol(c"H5Eauto_is_v2")?;
        let get_handler: extern "C" fn(Hdf5Id, &mut usize, &mut usize) -> c_int =
            library.find_symbol(c"H5Eget_auto2")?;
        let set_handler: extern "C" fn(Hdf5Id, usize, usize) -> c_int =
            library.find_symbol(c"H5Eset_auto2")?;
        let (mut flag, mut handler, mut argument) = (0, 0, 0);
        is_current(H5E_DEFAULT, &mut flag);
        if flag == 0 || get_handler(H5E_DEFAULT, &mut handler, &mut argument) < 0 {
            return Some(task());
        }
        set_handler(H5E_DEFAULT, 0, 0);
        let output = task();
        set_handler(H5E_DEFAULT, handler, argument);
        Some(output)
    }
}

/// Returns `None` if `library` is too old. `nc_sync` of a NetCDF-4 file would end its define mode.
fn flush_netcdf_files(library: &LibraryHandle, files: &[OutputFile]) -> Option<io::Result<()>> {
    // SAFETY: the types are those of the header. The library checks each id, and `path` has the reported length.
    unsafe {
        let get_format: extern "C" fn(c_int, &mut c_int, &mut c_int) -> c_int =
            library.find_symbol(c"nc_inq_format_extended")?;
        let get_path: extern "C" fn(c_int, &mut usize, *mut c_char) -> c_int =
            library.find_symbol(c"nc_inq_path")?;
        let sync_file: extern "C" fn(c_int) -> c_int = library.find_symbol(c"nc_sync")?;
        for id in (1..=c_int::MAX >> NETCDF_ID_SHIFT).map(|index| index << NETCDF_ID_SHIFT) {
            let (mut format, mut length) = (0, 0);
            if get_format(id, &mut format, &mut 0) != 0
                || format != NC_FORMATX_NC3
                || get_path(id, &mut length, ptr::null_mut()) != 0
            {
                continue;
            }
            let mut path = vec![0; length + 1];
            get_path(id, &mut length, path.as_mut_ptr());
            let path = Path::new(OsStr::from_bytes(CStr::from_ptr(path.as_ptr()).to_bytes()));
            let identity = path.metadata().ok().map(|metadata| (metadata.dev(), metadata.ino()));
            // The path may be relative to an earlier working directory.
            let has_name = |file: &OutputFile| {
                let own_path = fs::read_link(format!("/proc/self/fd/{}", file.descriptor));
                own_path.is_ok_and(|own_path| own_path.file_name() == path.file_name())
            };
            // A negative status, as in define mode, is no write error.
            if let Some(file) =
                files.iter().find(|file| Some(file.identity) == identity || has_name(file))
                && let errno @ 1.. = sync_file(id)
            {
                return Some(Err(file.describe_error(&io::Error::from_raw_os_error(errno))));
            }
        }
    }
    Some(Ok(()))
}
