/* Tells which of the threads that block in a read of a TCP socket may have been woken.
 *
 * A controller with a thread for each switch has hundreds of those, and nearly all stay asleep from
 * one skip to the next. Only a signal, a timeout or an event of its socket can wake one. So each
 * such socket goes into an edge-triggered epoll, and sleep.c passes a thread over until that
 * reports its socket.
 *
 * An epoll reports only what is ready when it is asked, and the thread may have taken the data by
 * then. It is therefore asked about room to write too. A socket lacks that only while megabytes
 * wait for its peer to read them.
 */
#include "timekeeper.h"

#include <netinet/in.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/stat.h>

static int sockets = -1, spare = -1;

/* The thread sleeps in this call. Returns the inode of the socket that is now watched, or 0. */
ino_t watch_socket_of(const struct thread *thread, long call, int descriptor)
{
    if (call != SYS_read && call != SYS_readv && call != SYS_recvfrom && call != SYS_recvmsg)
        return 0;
    if (sockets < 0)
        spare = dup(sockets = epoll_create1(EPOLL_CLOEXEC));
    int copy = borrow_descriptor(thread->process, descriptor), protocol = 0;
    struct stat details;
    getsockopt(copy, SOL_SOCKET, SO_PROTOCOL, &protocol, &(socklen_t){sizeof protocol});
    /* It is always added under one number, so the kernel refuses to add it twice. */
    bool is_watched = protocol == IPPROTO_TCP && !fstat(copy, &details) && dup2(copy, spare) >= 0;
    if (is_watched) {
        struct epoll_event event = {EPOLLIN | EPOLLOUT | EPOLLET, {.u64 = details.st_ino}};
        is_watched = !epoll_ctl(sockets, EPOLL_CTL_ADD, spare, &event) || errno == EEXIST;
        dup2(sockets, spare);
    }
    close(copy);
    return is_watched ? details.st_ino : 0;
}

/* Has each thread looked at again whose socket has had an event. Returns whether any socket has. */
bool stir_readers(void)
{
    struct epoll_event events[256];
    int count = COUNT_OF(events), total = 0;
    while (sockets >= 0 && count == COUNT_OF(events)) {
        total += count = epoll_wait(sockets, events, COUNT_OF(events), 0);
        for (struct thread *thread = threads; count > 0 && thread < threads + thread_count; thread++)
            for (int at = 0; thread->reading.socket && at < count; at++)
                if (thread->reading.socket == events[at].data.u64)
                    thread->reading = (struct reading){.may_be_so = true};
    }
    return total;
}
