//! Measures how much memory the workers of this machine can still allocate.
//!
//! The page cache counts as free, because the kernel reclaims it before it kills anything. The `free`
//! of a cgroup in `sysinfo` does not allow for that, and is near zero on any machine that writes files.

use std::path::{Path, PathBuf};
use std::{fs, io};

/// The file names of one version of the memory controller.
struct Controller {
    /// Its name in `/proc/self/cgroup`, which is also its directory under `/sys/fs/cgroup`.
    name: &'static str,
    limits: &'static [&'static str],
    usage: &'static str,
    /// The keys in `memory.stat` of the page cache of a whole subtree. Shared memory is not in them.
    page_cache: [&'static str; 2],
}

const CONTROLLERS: [Controller; 2] = [
    Controller {
        name: "memory",
        limits: &["memory.limit_in_bytes"],
        usage: "memory.usage_in_bytes",
        page_cache: ["total_active_file", "total_inactive_file"],
    },
    Controller {
        name: "",
        limits: &["memory.max", "memory.high"],
        usage: "memory.current",
        page_cache: ["active_file", "inactive_file"],
    },
];

/// The files that describe the machine, the cgroup of this process and its ancestors.
pub struct MemoryFiles {
    meminfo: PathBuf,
    cgroups: Vec<(&'static Controller, PathBuf)>,
}

impl MemoryFiles {
    pub fn locate() -> Self {
        Self::locate_under(Path::new("/"))
    }

    fn locate_under(root: &Path) -> Self {
        let memberships = fs::read_to_string(root.join("proc/self/cgroup")).unwrap_or_default();
        let mut cgroups = Vec::new();
        for (names, path) in
            memberships.lines().filter_map(|line| line.split_once(':')?.1.split_once(":/"))
        {
            let is_named =
                |controller: &&Controller| names.split(',').any(|name| name == controller.name);
            let Some(controller) = CONTROLLERS.iter().find(is_named) else { continue };
            let mount = root.join("sys/fs/cgroup").join(controller.name);
            // A container may see only its own cgroup, at `mount` itself.
            let directories = Path::new(path).ancestors().map(|ancestor| mount.join(ancestor));
            let existing = directories.filter(|path| path.join(controller.usage).exists());
            cgroups.extend(existing.map(|directory| (controller, directory)));
        }
        Self { meminfo: root.join("proc/meminfo"), cgroups }
    }

    /// Returns the total and the available bytes of whichever of them has the least available.
    pub fn read_memory(&self) -> io::Result<(u64, u64)> {
        let meminfo = fs::read_to_string(&self.meminfo)?;
        let total_bytes = find_number(&meminfo, "MemTotal:")? << 10;
        let mut memory = (total_bytes, find_number(&meminfo, "MemAvailable:")? << 10);
        for (controller, directory) in &self.cgroups {
            let read_number =
                |name| fs::read_to_string(directory.join(name)).ok()?.trim().parse().ok();
            let limit = controller.limits.iter().copied().filter_map(read_number).min();
            let Some(limit_bytes) = limit.filter(|limit| *limit < total_bytes) else { continue };
            let statistics = fs::read_to_string(directory.join("memory.stat"))?;
            let [active, inactive] = controller.page_cache.map(|key| find_number(&statistics, key));
            let usage_bytes: u64 =
                read_number(controller.usage).ok_or(io::ErrorKind::InvalidData)?;
            let available_bytes = (limit_bytes + active? + inactive?).saturating_sub(usage_bytes);
            if available_bytes < memory.1 {
                memory = (limit_bytes, available_bytes);
            }
        }
        Ok(memory)
    }
}

/// Returns the number after the word `key` at the start of a line.
fn find_number(text: &str, key: &str) -> io::Result<u64> {
    let number = text.lines().find_map(|line| {
        let mut words = line.split_whitespace();
        words.next().filter(|word| *word == key).and(words.next())?.parse().ok()
    });
    number.ok_or_else(|| io::Error::other(format!("the kernel does not report {key:?}")))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_memory(files: &[(&str, &str)]) -> (u64, u64) {
        let root = tempfile::tempdir().unwrap();
        let meminfo = ("proc/meminfo", "MemTotal: 1000 kB\nMemFree: 1 kB\nMemAvailable: 500 kB\n");
        for (name, text) in files.iter().chain([&meminfo]) {
            let path = root.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        MemoryFiles::locate_under(root.path()).read_memory().unwrap()
    }

    #[test]
    fn limit_of_an_ancestor_applies_and_its_page_cache_is_available() {
        let files = [
            ("proc/self/cgroup", "0::/job/step\n"),
            ("sys/fs/cgroup/job/step/memory.max", "max\n"),
            ("sys/fs/cgroup/job/step/memory.current", "10\n"),
            ("sys/fs/cgroup/job/memory.max", "800\n"),
            ("sys/fs/cgroup/job/memory.current", "790\n"),
            ("sys/fs/cgroup/job/memory.stat", "file 400\ninactive_file 100\nactive_file 50\n"),
        ];
        assert_eq!(read_memory(&files), (800, 160));
        assert_eq!(read_memory(&files[..3]), (1000 << 10, 500 << 10));
    }

    #[test]
    fn container_of_version_1_sees_its_limit_at_the_mount_point() {
        let files = [
            ("proc/self/cgroup", "5:cpu,cpuacct:/docker/1\n4:memory:/docker/1\n0::/\n"),
            ("sys/fs/cgroup/memory/memory.limit_in_bytes", "800\n"),
            ("sys/fs/cgroup/memory/memory.usage_in_bytes", "700\n"),
            ("sys/fs/cgroup/memory/memory.stat", "total_inactive_file 5\ntotal_active_file 7\n"),
        ];
        assert_eq!(read_memory(&files), (800, 112));
    }
}
