/* The times and timers of the kernel's network, which all stay on the machine's clock.
 *
 * None of them can be moved on from outside. So no time is skipped while one could make a difference:
 *
 *     a process asks for                                then
 *     TCP_USER_TIMEOUT, TCP_CORK or MSG_MORE            nothing is skipped while that socket holds
 *                                                       unsent data, for only then does the timer run
 *     the times of packets, TCP_INFO, TCP_DEFER_ACCEPT  nothing more is skipped, and a run in which
 *     or SO_LINGER with a time; a port in TIME_WAIT     some time has been is made again in real time
 *     or the list of sockets, as `ss` does
 *
 * connections.c deals with the timers that run unasked: delayed acknowledgements and repeated SYNs.
 * Keepalives need nothing. The other end is always a socket of this kernel, which answers them.
 */
#include "timekeeper.h"

#include <linux/netlink.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>

/* SO_TIMESTAMP_NEW and its kin, which older headers lack, are given by their numbers. */
const struct socket_option timed_options[] = {
    {SOL_SOCKET, SO_TIMESTAMP},      {SOL_SOCKET, SO_TIMESTAMPNS},
    {SOL_SOCKET, SO_TIMESTAMPING},   {SOL_SOCKET, 63},
    {SOL_SOCKET, 64},                {SOL_SOCKET, 65},
    {SOL_SOCKET, SO_LINGER},         {IPPROTO_TCP, TCP_DEFER_ACCEPT},
    {IPPROTO_TCP, TCP_USER_TIMEOUT}, {IPPROTO_TCP, TCP_CORK},
};
const size_t timed_option_count = COUNT_OF(timed_options);

static const char of_packets[] = "asks for the times of packets, which cannot be skipped";
static const char of_tcp[] = "goes by one of the kernel's TCP timers, which cannot be skipped";

static void note_option(struct thread *thread, registers *call)
{
    int level = *argument(call, 1), name = *argument(call, 2);
    struct linger value = {0}; /* the other options are one number, which is read into the first */
    size_t size = earlier((socklen_t)*argument(call, 4), sizeof value);
    read_memory(thread, *argument(call, 3), &value, size);
    if (level == SOL_SOCKET && (name == SO_RCVTIMEO || name == SO_SNDTIMEO))
        has_socket_timeouts = true;
    else if (!value.l_onoff)
        return;
    else if (level == IPPROTO_TCP && name != TCP_DEFER_ACCEPT)
        note_timed_socket(thread->process, *argument(call, 0));
    else if (level == SOL_SOCKET && name != SO_LINGER)
        go_by_the_machine(thread->process, of_packets);
    else if (level == IPPROTO_TCP || value.l_linger)
        go_by_the_machine(thread->process, of_tcp);
}

/* Of all that TCP_INFO says, a skip falsifies only the ages of the last packets. Which fields a
 * program goes by cannot be seen from outside, so its target may say so in its environment. */
static bool reads_no_ages(struct thread *thread)
{
    char *variable = NULL;
    size_t room = 0;
    bool is_said = false;
    FILE *file = open_proc(thread->id, "environ");
    while (file && !is_said && getdelim(&variable, &room, 0, file) > 0)
        is_said = !strcmp(variable, "WINNOW_TCP_INFO=no-ages");
    if (file)
        fclose(file);
    free(variable);
    return is_said;
}

/* The thread has stopped at the start of a call. False if that is not about such times. */
bool begin_network_call(struct thread *thread, registers *call)
{
    switch (call->orig_rax) {
    case SYS_setsockopt:
        note_option(thread, call);
        return true;
    case SYS_ioctl:
        if ((*argument(call, 1) & PACKET_TIME_MASK) != PACKET_TIME_REQUEST)
            return false;
        go_by_the_machine(thread->process, of_packets);
        return true;
    case SYS_socket:
        if (may_skip && (int)*argument(call, 0) == AF_NETLINK &&
            (int)*argument(call, 2) == NETLINK_SOCK_DIAG)
            go_by_the_machine(thread->process, of_tcp);
        return false;
    case SYS_getsockopt:
        if (!reads_no_ages(thread))
            go_by_the_machine(thread->process, of_tcp);
        return true;
    case SYS_sendto:
    case SYS_sendmsg:
    case SYS_sendmmsg:
        note_timed_socket(thread->process, *argument(call, 0));
        return true;
    }
    return false;
}

/* Whether the port is held by a connection that has been closed, and that only a timer will end. */
static bool is_held_by_a_timer(struct thread *thread, const char *table, unsigned port)
{
    char line[256];
    bool is_held = false;
    FILE *file = open_proc(thread->id, table);
    while (file && !is_held && fgets(line, sizeof line, file)) {
        unsigned listed, state;
        is_held = sscanf(line, "%*d: %*[0-9A-F]:%x %*s %x", &listed, &state) == 2 && listed == port &&
                  (state == TCP_TIME_WAIT || state == TCP_FIN_WAIT2);
    }
    if (file)
        fclose(file);
    return is_held;
}

/* The thread has stopped at the end of a `bind` that found its address in use. */
void note_refused_bind(struct thread *thread, registers *call)
{
    struct sockaddr_in address; /* one of IPv6 has its port in the same place */
    if (!read_memory(thread, *argument(call, 1), &address, sizeof address) ||
        (address.sin_family != AF_INET && address.sin_family != AF_INET6))
        return;
    unsigned port = ntohs(address.sin_port);
    if (is_held_by_a_timer(thread, "net/tcp", port) || is_held_by_a_timer(thread, "net/tcp6", port))
        go_by_the_machine(thread->process, of_tcp);
}
