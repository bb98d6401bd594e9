// For a preloaded library that replaces fsync or fdatasync. The agent makes its syncs through rings in its own memory, which would bypass
// the library. This refuses such a ring, as a kernel before 6.5 does, so the agent makes the ordinary calls.
#include <dlfcn.h>
#include <errno.h>
#include <stdarg.h>
#include <sys/syscall.h>
long syscall(long number, ...) {
  static long (*real)(long, ...);
  long a[6];
  va_list list;
  va_start(list, number);
  for (int i = 0; i < 6; i++) a[i] = va_arg(list, long);
  va_end(list);
  if (number == SYS_io_uring_setup && ((unsigned *)a[1])[2] & 1 << 14) return errno = EINVAL, -1;
  if (!real) real = dlsym(RTLD_NEXT, "syscall");
#ifdef WATCH_RINGS
  if (number == SYS_io_uring_setup || number == SYS_io_uring_enter) return WATCH_RINGS(real, number, a);
#endif
  return real(number, a[0], a[1], a[2], a[3], a[4], a[5]);
}
