/* The seccomp filter under which commands run. It stops only a few calls for the timekeeper.
 *
 * All other calls, and waits with no timeout, run at full speed.
 */
#include "timekeeper.h"

#include <fcntl.h>
#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/futex.h>
#include <linux/seccomp.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <signal.h>
#include <stddef.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#define ALL_BITS 0xffffffff
#define SIGN_BIT 0x80000000

/* A test of 32 bits of a call's details: whether those under the mask are equal to the value. */
struct test {
    uint32_t offset, mask;
    enum { IS, IS_NOT } relation;
    uint32_t value;
};
#define LOW_HALF(argument) (offsetof(struct seccomp_data, args) + 8 * (argument))
#define HIGH_HALF(argument) (LOW_HALF(argument) + 4)

static struct sock_filter program[2048];
static unsigned short length;

static void add(struct sock_filter instruction)
{
    program[length++] = instruction;
}

static const struct test any; /* it always holds */
static const struct test is_on_no_detour = {LOW_HALF(5), ALL_BITS, IS_NOT, ON_A_DETOUR};

static struct test equals(int argument, uint32_t value)
{
    return (struct test){LOW_HALF(argument), ALL_BITS, IS, value};
}

/* Adds a rule: this is done with the call if both tests hold. */
static void add_rule(uint32_t action, long number, struct test first, struct test second)
{
    struct test is_this_call = {offsetof(struct seccomp_data, nr), ALL_BITS, IS, number};
    struct test tests[] = {is_this_call, first, second};
    for (size_t at = 0; at < COUNT_OF(tests); at++) {
        struct test test = tests[at];
        int rest = 3 * (COUNT_OF(tests) - at - 1) + 1; /* instructions, to the end of the rule */
        add((struct sock_filter)BPF_STMT(BPF_LD | BPF_W | BPF_ABS, test.offset));
        add((struct sock_filter)BPF_STMT(BPF_ALU | BPF_AND | BPF_K, test.mask));
        add((struct sock_filter)BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, test.value,
                                         test.relation == IS ? 0 : rest,
                                         test.relation == IS ? rest : 0));
    }
    add((struct sock_filter)BPF_STMT(BPF_RET | BPF_K, action));
}

static void stop_if(long number, struct test first, struct test second)
{
    add_rule(SECCOMP_RET_TRACE, number, first, second);
}

/* The calls that would show the machine's time, or go by it, once some time has been skipped. */
static void stop_for_other_times(void)
{
    for (size_t at = 0; at < file_call_count; at++)
        stop_if(file_calls[at].number, is_on_no_detour, any);
    stop_if(SYS_open, any, any);
    stop_if(SYS_openat, any, any);
    stop_if(SYS_OPENAT2, any, any);
    stop_if(SYS_rt_sigaction, equals(0, SIGSEGV), any);

    for (size_t at = 0; at < timed_option_count; at++)
        stop_if(SYS_setsockopt, equals(1, timed_options[at].level), equals(2, timed_options[at].name));
    stop_if(SYS_getsockopt, equals(1, IPPROTO_TCP), equals(2, TCP_INFO));
    stop_if(SYS_ioctl, (struct test){LOW_HALF(1), PACKET_TIME_MASK, IS, PACKET_TIME_REQUEST}, any);
    stop_if(SYS_sendto, (struct test){LOW_HALF(3), MSG_MORE, IS_NOT, 0}, any);
    stop_if(SYS_sendmsg, (struct test){LOW_HALF(2), MSG_MORE, IS_NOT, 0}, any);
    stop_if(SYS_sendmmsg, (struct test){LOW_HALF(3), MSG_MORE, IS_NOT, 0}, any);
}

/* The calls after which another process may wake a thread that seems to be parked (see sleep.c).
 * They send a signal, have the kernel send some later, or use a futex that is not private. */
static void stop_for_wakings(void)
{
    static const long sending[] = {
        SYS_kill,      SYS_tkill,           SYS_tgkill,            SYS_pidfd_send_signal,
        SYS_mq_notify, SYS_rt_sigqueueinfo, SYS_rt_tgsigqueueinfo,
    };
    static const int commands[] = {F_SETOWN, F_SETOWN_EX, F_SETLEASE, F_NOTIFY};
    static const int requests[] = {FIOSETOWN, SIOCSPGRP, TIOCSPTLCK}; /* the last makes a terminal */
    for (size_t at = 0; at < COUNT_OF(sending); at++)
        stop_if(sending[at], any, any);
    for (size_t at = 0; at < COUNT_OF(commands); at++)
        stop_if(SYS_fcntl, equals(1, commands[at]), any);
    for (size_t at = 0; at < COUNT_OF(requests); at++)
        stop_if(SYS_ioctl, equals(1, requests[at]), any);
    struct test is_shared = {LOW_HALF(1), FUTEX_PRIVATE_FLAG, IS, 0};
    stop_if(SYS_futex, is_shared, (struct test){LOW_HALF(1), ALL_BITS, IS_NOT, FUTEX_WAKE});
    stop_if(SYS_FUTEX_WAIT, any, any);
    stop_if(SYS_FUTEX_WAITV, any, any);
}

static void write_program(void)
{
    static const long always[] = {
        SYS_restart_syscall, SYS_gettimeofday, SYS_time,           SYS_alarm,
        SYS_setitimer,       SYS_getitimer,    SYS_timer_settime,  SYS_timer_gettime,
        SYS_timer_delete,    SYS_io_setup,     SYS_io_uring_setup, SYS_timerfd_settime,
        SYS_socket,          SYS_wait4,        SYS_waitid,         SYS_times,
        SYS_listen,          SYS_seccomp,      SYS_adjtimex,       SYS_clock_adjtime,
        SYS_exit_group,      SYS_bind,         SYS_connect,        SYS_timer_getoverrun,
    };
    /* The calls of a 32-bit program have other numbers. */
    uint32_t architecture = offsetof(struct seccomp_data, arch);
    add((struct sock_filter)BPF_STMT(BPF_LD | BPF_W | BPF_ABS, architecture));
    add((struct sock_filter)BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, AUDIT_ARCH_X86_64, 1, 0));
    add((struct sock_filter)BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW));

    add_rule(SECCOMP_RET_ALLOW, SYS_clock_gettime, equals(2, (uint32_t)ASKED_BY_THE_STAND_IN), any);
    for (size_t at = 0; at < waiting_call_count; at++) {
        struct waiting_call call = waiting_calls[at];
        struct test is_given = {LOW_HALF(call.timeout_argument), ALL_BITS, IS_NOT, 0};
        struct test operation = {LOW_HALF(1), FUTEX_CMD_MASK, IS, call.futex_operation};
        if (call.unit == MILLISECONDS) {
            stop_if(call.number, is_given, (struct test){is_given.offset, SIGN_BIT, IS, 0});
            continue;
        }
        /* The timeout is a pointer, which is not null if either half of it is not. */
        stop_if(call.number, is_given, call.number == SYS_futex ? operation : any);
        is_given.offset = HIGH_HALF(call.timeout_argument);
        stop_if(call.number, is_given, call.number == SYS_futex ? operation : any);
    }
    for (size_t at = 0; at < COUNT_OF(always); at++)
        stop_if(always[at], any, any);
    stop_if(SYS_sysinfo, is_on_no_detour, any);
    stop_for_wakings();
    for (size_t at = 0; at < naming_call_count; at++)
        stop_if(naming_calls[at].number, any, any);
    if (may_skip)
        stop_for_other_times();
    for (size_t at = 0; notes_files && at < opening_call_count; at++)
        stop_if(opening_calls[at].number, any, any);
    if (is_steered)
        stop_if(SYS_getrandom, equals(1, TWISTER_BYTES), any);
    /* Not for the clocks that count CPU time, which are 2, 3 and the negative ones. */
    stop_if(SYS_clock_gettime, (struct test){LOW_HALF(0), ~1U, IS_NOT, CLOCK_PROCESS_CPUTIME_ID},
            (struct test){LOW_HALF(0), SIGN_BIT, IS, 0});
    stop_if(SYS_prctl, equals(0, PR_SET_SECCOMP), any);
    /* SO_SNDTIMEO differs from SO_RCVTIMEO only in its last bit. */
    stop_if(SYS_setsockopt, equals(1, SOL_SOCKET), (struct test){LOW_HALF(2), ~1U, IS, SO_RCVTIMEO});
    add((struct sock_filter)BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW));
}

/* False if this machine does not allow it. */
bool install_filter(void)
{
    write_program();
    struct sock_fprog filter = {length, program};
    /* Without the flag, some kernels slow a filtered process down, to guard against Spectre. */
    int flags = SECCOMP_FILTER_FLAG_SPEC_ALLOW;
    return !prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) &&
           !syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags, &filter);
}

/* Each command's reaper installs this for itself, once the timekeeper has attached to it. */
int print_filter(void)
{
    write_program();
    return fwrite(program, sizeof *program, length, stdout) != length || fflush(stdout);
}
