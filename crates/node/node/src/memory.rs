//! How much more memory the machine and this process's control groups would let it take.

use std::{fs, path::Path, sync::OnceLock};

/// Where one version of control groups keeps its figures.
struct Version {
    /// The controller's name in `/proc/self/cgroup`, which is also its folder.
    controller: &'static str,
    limits: &'static [&'static str],
    /// The lines of `memory.stat` that count what cannot be reclaimed. The rest of the page cache gives way.
    uses: [&'static str; 2],
}

const VERSIONS: [Version; 2] = [
    // Above `memory.high` a process is not killed, but it is slowed too much to keep the budget.
    Version { controller: "", limits: &["memory.max", "memory.high"], uses: ["anon", "shmem"] },
    Version { controller: "memory", limits: &["memory.limit_in_bytes"], uses: ["total_rss", "total_shmem"] },
];

/// The line of `memory.stat` in which the first version gives the least limit of all groups above, which a container
/// cannot see itself.
const INHERITED_LIMIT: &str = "hierarchical_memory_limit";

static RETURN_FREED: OnceLock<fn()> = OnceLock::new();

/// Says how this program's allocator gives back to the system what it has kept of freed memory.
pub fn return_freed_memory_by(call: fn()) {
    RETURN_FREED.get_or_init(|| call);
}

/// Has it do that.
pub(crate) fn return_freed_memory() {
    RETURN_FREED.get().inspect(|call| call());
}

/// What the machine and the control groups would still give. The page cache counts as free.
pub fn available_memory_bytes() -> Option<u64> {
    kernel_figure("/proc/meminfo", "MemAvailable:").into_iter().chain(memory_room_bytes()).min()
}

/// The bytes on one line of a kernel's table.
pub fn kernel_figure(table: &str, name: &str) -> Option<u64> {
    let kib: u64 =
        fs::read_to_string(table).ok()?.split_once(name)?.1.split_whitespace().next()?.parse().ok()?;
    Some(kib << 10)
}

/// The least room in this process's group or in any above it, if one of them has a limit.
pub fn memory_room_bytes() -> Option<u64> {
    room(Path::new("/sys/fs/cgroup"), &fs::read_to_string("/proc/self/cgroup").ok()?)
}

fn room(root: &Path, memberships: &str) -> Option<u64> {
    let room_in = |line: &str| {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        let version = VERSIONS.iter().find(|it| controllers.split(',').any(|name| name == it.controller))?;
        // The last level is the root, where a container sees its own group.
        let levels = Path::new(group).ancestors().map(|level| root.join(version.controller).join(level));
        levels.filter_map(|level| version.room(&level)).min()
    };
    memberships.lines().filter_map(room_in).min()
}

impl Version {
    fn room(&self, group: &Path) -> Option<u64> {
        let read = |name: &str| fs::read_to_string(group.join(name)).ok();
        let figures = read("memory.stat")?;
        let figure = |name: &str| {
            figures.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse::<u64>().ok())
        };
        let own_limits = self.limits.iter().filter_map(|name| read(name)?.trim().parse().ok());
        let limit = own_limits.chain(figure(INHERITED_LIMIT)).min()?;
        Some(limit.saturating_sub(self.uses.into_iter().filter_map(figure).sum()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn room_with(memberships: &str, files: &[(&str, &str)]) -> Option<u64> {
        let root = tempfile::tempdir().unwrap();
        for (name, text) in files {
            fs::create_dir_all(root.path().join(name).parent().unwrap()).unwrap();
            fs::write(root.path().join(name), text).unwrap();
        }
        room(root.path(), memberships)
    }

    #[test]
    fn each_level_subtracts_its_own_use_from_the_lower_of_its_limits() {
        let room = |max, high| {
            let files = [
                ("pod/memory.max", max),
                ("pod/memory.stat", "anon 800\nfile 150\nshmem 50\n"),
                ("pod/node/memory.max", "max\n"),
                ("pod/node/memory.high", high),
                ("pod/node/memory.stat", "anon 100\nfile 90\nshmem 0\n"),
            ];
            room_with("0::/pod/node\n", &files)
        };
        assert_eq!(room("max\n", "max\n"), None);
        assert_eq!(room("1000\n", "max\n"), Some(150), "the pod's other users count");
        assert_eq!(room("1000\n", "120\n"), Some(20));
        assert_eq!(room("max\n", "60\n"), Some(0));
    }

    #[test]
    fn a_container_of_the_first_version_finds_the_limit_of_a_parent_that_it_cannot_see() {
        let files = [
            ("memory/memory.limit_in_bytes", "9223372036854771712\n"),
            ("memory/memory.stat", "hierarchical_memory_limit 500\ntotal_rss 200\ntotal_rss_huge 100\n"),
        ];
        assert_eq!(room_with("4:memory:/tasks/7/node\n", &files), Some(300));
    }

    #[test]
    fn a_container_of_the_first_version_finds_its_limit_at_the_root() {
        let files =
            [("memory/memory.limit_in_bytes", "500\n"), ("memory/memory.stat", "rss 1\ntotal_rss 200\n")];
        assert_eq!(room_with("5:cpu:/\n4:memory:/docker/1f\n0::/\n", &files), Some(300));
    }
}
