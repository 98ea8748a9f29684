// Slows the clocks and timeouts of a process by a constant factor, so that many nodes at full
// density fit on a few cores. CPU time stays real. Load it with LD_PRELOAD.
//
// DILATION has the factor, then the monotonic and the wall clock's nanoseconds at one moment. All
// processes that get the same value share one clock.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <limits.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/syscall.h>
#include <time.h>

enum { NANOSECONDS_PER_SECOND = 1000000000, SYSTEM_CALL_ARGUMENT_COUNT = 6 };

// Holds any timespec times the factor.
typedef __int128 nanoseconds;

static long factor, monotonic_origin, wall_origin;
static __typeof__(clock_gettime) *real_clock_gettime;
static __typeof__(clock_nanosleep) *real_clock_nanosleep;
static __typeof__(epoll_wait) *real_epoll_wait;
static long (*real_syscall)(long, ...);

// An allocator reads the clock before this library's constructor would run.
static void initialize(void) {
    if (factor > 0) return;
    real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
    real_clock_nanosleep = dlsym(RTLD_NEXT, "clock_nanosleep");
    real_epoll_wait = dlsym(RTLD_NEXT, "epoll_wait");
    real_syscall = dlsym(RTLD_NEXT, "syscall");
    const char *text = getenv("DILATION");
    if (!text || sscanf(text, "%ld %ld %ld", &factor, &monotonic_origin, &wall_origin) != 3 ||
        factor < 1) {
        fputs("DILATION must be 'FACTOR MONOTONIC_NS WALL_NS', with a positive factor\n", stderr);
        abort();
    }
}

static nanoseconds to_nanoseconds(const struct timespec *time) {
    return (nanoseconds)time->tv_sec * NANOSECONDS_PER_SECOND + time->tv_nsec;
}

static struct timespec to_timespec(nanoseconds time) {
    int64_t clamped = time < 0 ? 0 : time > INT64_MAX ? INT64_MAX : (int64_t)time;
    return (struct timespec){clamped / NANOSECONDS_PER_SECOND, clamped % NANOSECONDS_PER_SECOND};
}

static long get_origin(clockid_t clock) {
    return clock == CLOCK_REALTIME ? wall_origin : monotonic_origin;
}

// Converts a dilated deadline to a real one. With an `origin` of 0, it converts a duration.
static struct timespec to_real_time(const struct timespec *time, long origin) {
    return to_timespec(origin + (to_nanoseconds(time) - origin) * factor);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    initialize();
    int result = real_clock_gettime(clock, time);
    if (result == 0 && (clock == CLOCK_MONOTONIC || clock == CLOCK_REALTIME)) {
        long origin = get_origin(clock);
        *time = to_timespec(origin + (int64_t)(to_nanoseconds(time) - origin) / factor);
    }
    return result;
}

int clock_nanosleep(clockid_t clock, int flags, const struct timespec *time, struct timespec *rest) {
    initialize();
    int is_absolute = flags & TIMER_ABSTIME;
    struct timespec real_time = to_real_time(time, is_absolute ? get_origin(clock) : 0);
    struct timespec real_rest = {0};
    int error = real_clock_nanosleep(clock, flags, &real_time, &real_rest);
    if (error && rest && !is_absolute) *rest = to_timespec(to_nanoseconds(&real_rest) / factor);
    return error;
}

int nanosleep(const struct timespec *duration, struct timespec *rest) {
    int error = clock_nanosleep(CLOCK_MONOTONIC, 0, duration, rest);
    if (error) errno = error;
    return error ? -1 : 0;
}

int epoll_wait(int descriptor, struct epoll_event *events, int capacity, int timeout_ms) {
    initialize();
    long real_timeout_ms = timeout_ms < 0 ? timeout_ms : timeout_ms * factor;
    if (real_timeout_ms > INT_MAX) real_timeout_ms = INT_MAX;
    return real_epoll_wait(descriptor, events, capacity, (int)real_timeout_ms);
}

// Rust's locks and channels wait in futex(2), with a deadline on the monotonic clock.
long syscall(long number, ...) {
    initialize();
    long values[SYSTEM_CALL_ARGUMENT_COUNT];
    va_list arguments;
    va_start(arguments, number);
    for (int i = 0; i < SYSTEM_CALL_ARGUMENT_COUNT; i++) values[i] = va_arg(arguments, long);
    va_end(arguments);
    struct timespec deadline;
    if (number == SYS_futex && ((int)values[1] & ~FUTEX_PRIVATE_FLAG) == FUTEX_WAIT_BITSET &&
        values[3]) {
        deadline = to_real_time((const struct timespec *)values[3], monotonic_origin);
        values[3] = (long)&deadline;
    }
    return real_syscall(number, values[0], values[1], values[2], values[3], values[4], values[5]);
}
