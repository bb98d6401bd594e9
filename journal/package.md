# Testing the package under real systemd

Date: 2027-01-04. Status: in force.

## The problem

The packaged agent had never been started by its own unit. `systemd-analyze verify` passed, and yet two things were wrong.

- `RestrictSUIDSGID=yes` makes `openat2` fail with `ENOSYS`, because a seccomp filter cannot read the mode out of that call's structure.
  The agent opened every file with `openat2`, so it could not start.
- By default systemd gives up on a unit after five starts in ten seconds. With the first problem fixed, the new test failed at the fifth
  kill with "Start request repeated too quickly", and the guest stayed frozen. Both units now set `StartLimitIntervalSec=0`.

## Doing without `openat2`

The agent used the call for one thing: an imported image's path is checked against `--allow-import` with its links resolved, so no link may
appear in it afterwards.

| option | why not, or why |
| --- | --- |
| drop `RestrictSUIDSGID` | The unit would be weaker, and a container runtime or an operator's drop-in could still block the call. |
| fall back to `open` with `O_NOFOLLOW` | That flag guards only the last component, so a directory could be swapped for a link. |
| use `openat2`, and walk the path if it is missing | The second path would rarely run, and would need tests of its own. |
| **always walk the path, with `openat` and `O_NOFOLLOW` at each component** | Chosen. It costs one system call for each component, when an imported image is opened. |

## The containers

| option | why not, or why |
| --- | --- |
| a virtual machine | The test machines run guests only under emulation, which is slow. |
| Docker or Podman | They need an image registry and more set-up, and hide leftovers in their own state. |
| **`systemd-nspawn` on an overlay of an `mmdebstrap` root** | Chosen. It needs only the machine's apt mirror, and the root is cached. |

`systemd-nspawn` is run from the cached root, through that root's own dynamic loader, so installing the tests' dependencies does not put
systemd on the machine. It runs as the first process of a private process and mount namespace, so one `SIGKILL` removes the container and its
mounts. Only the cgroup needs a janitor. `lab/rig/tests/containers.rs` kills a test to check this.

The test packages the debug binary that the suite has built. A release build with link-time optimization would take minutes on two cores,
and nothing in the units or the maintainer scripts depends on the profile.

Times on a shared machine with 32 cores:

| step | elapsed | CPU | when |
| --- | --- | --- | --- |
| build the root | 22 s | 21 s | once |
| build `cargo-deb` | 32 s | 110 s | once |
| package, boot two containers, install, move and kill ten times | 20 s | not measured | each run |
| the same, confined to two cores | 18 s | not measured | each run |

## Wrong guesses

- An unoptimized `cargo-deb` compiles in 49 s of CPU instead of 110, but packaging then took 56 s. That looked like the cost of the missing
  optimization. Most of it was the choice of gzip, which was meant to be fast: the optimized build still took 44 s with gzip, and 2 s with xz.
- Ten kills reach systemd's limit only if they come less than two seconds apart. On a slow machine the test would have passed with the old
  units, so it also asks systemd for the limit.

## Not tested

The containers ran with hybrid cgroups, and once with only cgroup v2 mounted, but never on a machine whose own init is systemd.
Upgrading and removing the package are not tested.
