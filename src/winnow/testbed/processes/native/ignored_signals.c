/* Keeps an ignored signal from ending a timed epoll_wait or epoll_pwait of a watched program.
 *
 * The kernel then wakes the thread for such a signal. The watcher (clock/native/watching.c) cannot
 * begin the call again, since it does not know when that began. But this library does. It marks the
 * call in the room for its results, and the watcher answers a marked call with an error of its own.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define KNOWS_ITS_TIME 0x776f6e6e69572e2eULL /* watching.c has the same */

#pragma weak __errno_location
#pragma weak clock_gettime
#pragma weak dlsym
#pragma weak syscall
#pragma weak getenv

static int is_watched;
static int (*next_epoll_wait)(int, struct epoll_event *, int, int);
static int (*next_epoll_pwait)(int, struct epoll_event *, int, int, const sigset_t *);

__attribute__((constructor)) static void look_for_a_watcher(void)
{
    is_watched = getenv && getenv("WINNOW_WATCHED");
    if (dlsym) {
        next_epoll_wait = dlsym(RTLD_NEXT, "epoll_wait");
        next_epoll_pwait = dlsym(RTLD_NEXT, "epoll_pwait");
    }
}

static int wait_once(int epoll, struct epoll_event *events, int room, int timeout_ms,
                     const sigset_t *mask)
{
    if (next_epoll_wait && !mask)
        return next_epoll_wait(epoll, events, room, timeout_ms);
    return next_epoll_pwait ? next_epoll_pwait(epoll, events, room, timeout_ms, mask)
                            : syscall(SYS_epoll_pwait, epoll, events, room, timeout_ms, mask, 8L);
}

static long long now_us(void)
{
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000LL + now.tv_nsec / 1000;
}

static int wait_out(int epoll, struct epoll_event *events, int room, int timeout_ms,
                    const sigset_t *mask)
{
    if (!is_watched || timeout_ms <= 0 || room <= 0 || !events)
        return wait_once(epoll, events, room, timeout_ms, mask);
    long long end_us = now_us() + 1000LL * timeout_ms, left_us;
    uint64_t own_data = events->data.u64;
    int own_error = errno, count;
    events->data.u64 = KNOWS_ITS_TIME;
    while ((count = wait_once(epoll, events, room, timeout_ms, mask)) < 0 && errno == ERESTART) {
        errno = own_error;
        timeout_ms = (left_us = end_us - now_us()) > 0 ? (left_us + 999) / 1000 : 0;
    }
    if (count <= 0)
        events->data.u64 = own_data;
    return count;
}

int epoll_wait(int epoll, struct epoll_event *events, int room, int timeout_ms)
{
    return wait_out(epoll, events, room, timeout_ms, NULL);
}

int epoll_pwait(int epoll, struct epoll_event *events, int room, int timeout_ms, const sigset_t *mask)
{
    return wait_out(epoll, events, room, timeout_ms, mask);
}
