/* Connections that do not pass through Winnow, which are the only ones that it cannot see idle.
 *
 * A program outside the run, such as a name server or a database, lives in real time. A replica
 * that waits for its answer looks asleep, and would time out at once. So no time is skipped while
 * a connection to the outside is open.
 *
 * Between two of the run's own processes, TCP may hold data back for 40 ms of real time, until an
 * acknowledgement is due. So those connections are hurried along before each skip. Nor is time
 * skipped while a socket waits for a timer of the kernel's that cannot be hurried: to repeat a SYN
 * that a full listener has dropped, or one that its process has asked for (network_times.c).
 */
#include "timekeeper.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

/* A connection to the outside that stays open this long is no passing query, and is reported. */
#define LASTING_NS SECOND_NS

/* The sockets that the run has made, but for those that are known to be of no concern. */
static struct made_socket {
    pid_t process;
    int descriptor;
    ino_t inode; /* the descriptor may be closed, and its number used again */
    int64_t outside_since_ns;
    enum kind { UNSEEN, LISTENER, OTHER, TIMED } kind; /* a TIMED one is listed a second time */
    int pace, port; /* the second only of a listener */
    bool is_harmless; /* it was last judged to need no real time */
} *sockets;
static int socket_count;
/* An epoll that is never waited on. The kernel takes a socket out of it once the last descriptor
 * for that is closed, so it tells a socket that is gone from one that has only moved. */
static int open_sockets = -1;

static bool is_own_port[1 << 16]; /* the run's own processes are bound to it */
bool is_winnows_port[1 << 16];    /* Winnow answers there for one of them */

bool has_private_networks;        /* then no IP connection can lead outside */
/* Winnow refuses calls to a closed port, and must learn of one before any more time passes. */
int64_t closed_listeners;
int64_t opened_listeners; /* a new one ends Winnow's wait, so that the switches call it at once */

/* The refused calls to abstract sockets, whose listeners may be in another process's network.
 * channels/uncarried.py looks into that. */
static uint64_t refused_names[64];
int refused_abstract_calls;

/* A hash of the name that a `connect` or `bind` gives, and of its caller. 0 if that is not abstract. */
uint64_t abstract_name_in(struct thread *thread, registers *call)
{
    struct sockaddr_un address = {0};
    socklen_t size = earlier((socklen_t)*argument(call, 2), sizeof address);
    if (!has_private_networks || size <= sizeof address.sun_family ||
        !read_memory(thread, *argument(call, 1), &address, size) || address.sun_family != AF_UNIX ||
        address.sun_path[0])
        return 0;
    uint64_t hash = thread->pace;
    for (size_t at = 0; at < sizeof address.sun_path; at++)
        hash = 131 * hash + address.sun_path[at];
    return hash ?: 1;
}

/* A process that takes the name itself had only asked whether another copy of it runs. */
void note_abstract_name(uint64_t name, bool is_refused)
{
    for (int at = refused_abstract_calls; at--;)
        if (refused_names[at] == name)
            refused_names[at] = refused_names[--refused_abstract_calls];
    if (is_refused && refused_abstract_calls < (int)COUNT_OF(refused_names))
        refused_names[refused_abstract_calls++] = name;
}

static ino_t inode_of(int copy)
{
    struct stat details;
    return fstat(copy, &details) ? 0 : details.st_ino;
}

static void add(pid_t process, int pace, int descriptor, enum kind kind)
{
    if (*why_not_skipping)
        return;
    if (open_sockets < 0)
        open_sockets = epoll_create1(EPOLL_CLOEXEC);
    int copy = borrow_descriptor(process, descriptor);
    struct made_socket made = {process, descriptor, inode_of(copy), NEVER, kind, pace};
    epoll_ctl(open_sockets, EPOLL_CTL_ADD, copy, &(struct epoll_event){0, {.u64 = made.inode}});
    close(copy);
    for (int at = 0; kind == TIMED && at < socket_count; at++)
        if (sockets[at].kind == TIMED && sockets[at].inode == made.inode)
            return;
    sockets = realloc(sockets, ++socket_count * sizeof *sockets);
    sockets[socket_count - 1] = made;
}

void note_socket(pid_t process, int pace, int descriptor)
{
    add(process, pace, descriptor, UNSEEN);
}

/* Whenever this socket holds unsent data, a timer of the kernel's is running for it. */
void note_timed_socket(pid_t process, int descriptor)
{
    add(process, 0, descriptor, TIMED);
}

static bool is_open_somewhere(ino_t inode)
{
    char name[32], line[256];
    unsigned long listed = 0;
    snprintf(name, sizeof name, "fdinfo/%d", open_sockets);
    FILE *file = open_proc(getpid(), name);
    while (file && listed != inode && fgets(line, sizeof line, file))
        sscanf(line, "tfd: %*d events: %*x data: %lx", &listed);
    if (file)
        fclose(file);
    return listed == inode;
}

static bool leads_to(int folder, const char *link, ino_t inode)
{
    char wanted[32], what[32];
    ssize_t length = snprintf(wanted, sizeof wanted, "socket:[%lu]", inode);
    return readlinkat(folder, link, what, sizeof what) == length && !memcmp(what, wanted, length);
}

/* This is asked before every skip, and costs much less than to borrow the socket. */
static bool is_still_listening(const struct made_socket *made)
{
    struct group *owner = find_group(made->process);
    if (made->kind != LISTENER || !owner || owner->has_known_listeners)
        return made->kind == LISTENER && owner;
    char link[48];
    snprintf(link, sizeof link, "/proc/%d/fd/%d", made->process, made->descriptor);
    return leads_to(AT_FDCWD, link, made->inode);
}

static DIR *descriptors_of(pid_t process)
{
    char path[32];
    snprintf(path, sizeof path, "/proc/%d/fd", process);
    return opendir(path);
}

/* The number by which a process knows the socket, or -1. */
static int descriptor_in(pid_t process, ino_t inode)
{
    DIR *folder = descriptors_of(process);
    int descriptor = -1;
    for (struct dirent *entry; folder && descriptor < 0 && (entry = readdir(folder));)
        if (leads_to(dirfd(folder), entry->d_name, inode))
            descriptor = atoi(entry->d_name);
    if (folder)
        closedir(folder);
    return descriptor;
}

/* A copy of the socket, or -1 if the run has it no more. It may have been given another number, or
 * live on in a child. */
static int borrow_socket(struct made_socket *made)
{
    int copy = borrow_descriptor(made->process, made->descriptor);
    if (inode_of(copy) == made->inode)
        return copy;
    close(copy);
    if (!is_open_somewhere(made->inode))
        return -1;
    for (struct thread *thread = threads; thread < threads + thread_count; thread++) {
        int descriptor = thread->id == thread->process ? descriptor_in(thread->id, made->inode) : -1;
        if (descriptor >= 0) {
            made->process = thread->id;
            made->descriptor = descriptor;
            return borrow_descriptor(made->process, descriptor);
        }
    }
    return -1;
}

static int option(int copy, int name)
{
    int value = -1;
    getsockopt(copy, SOL_SOCKET, name, &value, &(socklen_t){sizeof value});
    return value;
}

enum verdict { OF_NO_CONCERN, TO_BE_WATCHED, OUTSIDE, AWAITS_THE_KERNEL };

static int tcp_state(int copy)
{
    struct tcp_info details = {.tcpi_state = TCP_CLOSE};
    getsockopt(copy, IPPROTO_TCP, TCP_INFO, &details, &(socklen_t){sizeof details.tcpi_state});
    return details.tcpi_state;
}

static bool holds_unsent_data(int copy)
{
    int unsent_bytes = 0;
    return tcp_state(copy) != TCP_CLOSE && !ioctl(copy, SIOCOUTQNSD, &unsent_bytes) && unsent_bytes;
}

static int port_of(int copy)
{
    struct sockaddr_in6 own = {0}; /* an address of IPv4 has its port in the same place */
    getsockname(copy, (struct sockaddr *)&own, &(socklen_t){sizeof own});
    return own.sin6_port;
}

/* A connection gets the options of its listener, and any process may have accepted it. */
static bool does_a_connection_hold_unsent_data(int listener)
{
    bool does = false;
    for (struct group *group = groups; group && !does; group = group->next) {
        DIR *folder = descriptors_of(group->id);
        for (struct dirent *entry; folder && !does && (entry = readdir(folder));) {
            struct stat details;
            if (fstatat(dirfd(folder), entry->d_name, &details, 0) || !S_ISSOCK(details.st_mode))
                continue;
            int copy = borrow_descriptor(group->id, atoi(entry->d_name));
            does = holds_unsent_data(copy) && port_of(copy) == port_of(listener);
            close(copy);
        }
        if (folder)
            closedir(folder);
    }
    return does;
}

static enum verdict judge_timed(int copy)
{
    if (copy < 0)
        return OF_NO_CONCERN;
    bool is_timing = tcp_state(copy) == TCP_LISTEN ? does_a_connection_hold_unsent_data(copy)
                                                   : holds_unsent_data(copy);
    return is_timing ? AWAITS_THE_KERNEL : TO_BE_WATCHED;
}

/* Datagrams on a local socket are mostly for the system's log. Only one with a name gets answers,
 * and Go's library for journald gives an abstract one to a socket that it never connects. */
static enum verdict judge_local(int copy)
{
    struct ucred peer = {0};
    if (option(copy, SO_TYPE) == SOCK_DGRAM) {
        struct sockaddr_un own = {0}, other;
        socklen_t size = sizeof own;
        getsockname(copy, (struct sockaddr *)&own, &size);
        bool is_connected = !getpeername(copy, (struct sockaddr *)&other, &(socklen_t){sizeof other});
        if (own.sun_path[0] || (size > sizeof own.sun_family && is_connected))
            gaps |= DATAGRAMS_MAY_LEAVE;
        return OF_NO_CONCERN;
    }
    getsockopt(copy, SOL_SOCKET, SO_PEERCRED, &peer, &(socklen_t){sizeof peer});
    if (peer.uid == (uid_t)-1)
        return TO_BE_WATCHED; /* it is not connected yet */
    /* A daemon's socket may be in the name of its parent, which has exited. */
    return was_ever_ours(peer.pid) ? OF_NO_CONCERN : OUTSIDE;
}

/* The port has the same place in both. */
union address {
    struct sockaddr_in v4;
    struct sockaddr_in6 v6;
};

/* A call to this machine goes to loopback, or else to the very address that it comes from. */
static bool is_on_this_machine(const union address *own, const union address *peer)
{
    if (peer->v4.sin_family == AF_INET)
        return ntohl(peer->v4.sin_addr.s_addr) >> 24 == IN_LOOPBACKNET ||
               peer->v4.sin_addr.s_addr == own->v4.sin_addr.s_addr;
    const struct in6_addr *host = &peer->v6.sin6_addr;
    return (IN6_IS_ADDR_V4MAPPED(host) && host->s6_addr[12] == IN_LOOPBACKNET) ||
           !memcmp(host, &own->v6.sin6_addr, sizeof *host);
}

/* In its own network a process listens on the very port that is Winnow's in the others'. */
static bool is_for_winnow(const struct made_socket *caller, int port)
{
    for (struct made_socket *each = sockets; each < sockets + socket_count; each++)
        if (each->kind == LISTENER && each->pace == caller->pace && each->port == port)
            return false;
    return is_winnows_port[port];
}

static enum verdict judge(struct made_socket *made, int copy)
{
    if (made->kind == TIMED)
        return judge_timed(copy);
    if (made->kind == LISTENER && option(copy, SO_ACCEPTCONN) > 0)
        return TO_BE_WATCHED;
    /* One that has come and gone unseen may have been a listener too. */
    if (made->kind == LISTENER || (made->kind == UNSEEN && copy < 0))
        closed_listeners += has_private_networks;
    made->kind = OTHER;
    int family = option(copy, SO_DOMAIN);
    if (family != AF_INET && family != AF_INET6)
        return family == AF_UNIX ? judge_local(copy) : OF_NO_CONCERN;
    union address own = {0}, peer;
    socklen_t size = family == AF_INET ? sizeof peer.v4 : sizeof peer.v6;
    getsockname(copy, (struct sockaddr *)&own, &size);
    /* Unlike getpeername, this also answers while the connection is still being made. */
    if (getsockopt(copy, SOL_SOCKET, SO_PEERNAME, &peer, &size)) {
        made->port = ntohs(own.v4.sin_port);
        made->kind = option(copy, SO_ACCEPTCONN) ? LISTENER : OTHER;
        is_own_port[made->port] = true;
        if (!has_private_networks && made->port && option(copy, SO_TYPE) != SOCK_STREAM)
            gaps |= DATAGRAMS_MAY_LEAVE;
        return TO_BE_WATCHED;
    }
    int port = ntohs(peer.v4.sin_port);
    if (!is_on_this_machine(&own, &peer))
        return has_private_networks ? OF_NO_CONCERN : OUTSIDE;
    if (tcp_state(copy) == TCP_SYN_SENT)
        return AWAITS_THE_KERNEL;
    if (is_for_winnow(made, port))
        return OF_NO_CONCERN;
    if (!has_private_networks && !is_own_port[port])
        return OUTSIDE;
    setsockopt(copy, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
    setsockopt(copy, IPPROTO_TCP, TCP_QUICKACK, &(int){1}, sizeof(int));
    return TO_BE_WATCHED;
}

/* All threads are asleep. The sockets are judged in the order in which they were made, so that a
 * listener is mostly known before its callers are. */
bool does_a_socket_need_real_time(void)
{
    bool is_needed = false;
    int kept = 0;
    /* A socket changes only when its maker runs, or a child that has the same pace. */
    bool has_run[PACE_COUNT] = {0};
    for (struct thread *thread = threads; thread < threads + thread_count; thread++)
        has_run[thread->pace] |= !thread->group->has_known_listeners;
    for (struct made_socket *made = sockets; made < sockets + socket_count; made++) {
        bool is_as_it_was = made->kind == OTHER && made->is_harmless && !has_run[made->pace];
        if (is_as_it_was || is_still_listening(made)) {
            sockets[kept++] = *made;
            continue;
        }
        int copy = borrow_socket(made);
        enum verdict verdict = judge(made, copy);
        close(copy);
        made->is_harmless = verdict == TO_BE_WATCHED;
        is_needed |= verdict == OUTSIDE || verdict == AWAITS_THE_KERNEL;
        if (verdict != OUTSIDE)
            made->outside_since_ns = NEVER;
        else if (now_ns() - LASTING_NS > made->outside_since_ns)
            stop_skipping(made->process, "is connected to a program outside the run");
        else
            made->outside_since_ns = earlier(made->outside_since_ns, now_ns());
        if (verdict != OF_NO_CONCERN)
            sockets[kept++] = *made;
    }
    socket_count = kept;
    for (struct group *group = groups; group; group = group->next)
        group->has_known_listeners = true;
    return is_needed;
}
