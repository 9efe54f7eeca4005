/* The controller's clock: the machine's, plus a lead that only ever grows. */
#include "timekeeper.h"

#include <sys/ptrace.h>
#include <sys/shm.h>

#include "vdso.h"

char why_not_skipping[200];
int lead_memory;
volatile int64_t *lead_ns;

/* System V memory is attached by a number. So a process needs no path to it and no descriptor, and
 * may have changed its root folder or its user. */
bool make_clock(void)
{
    lead_memory = shmget(IPC_PRIVATE, sizeof *lead_ns, IPC_CREAT | 0644);
    if (lead_memory < 0)
        return false;
    lead_ns = shmat(lead_memory, NULL, 0);
    shmctl(lead_memory, IPC_RMID, NULL); /* it lasts for as long as anyone has it attached */
    return lead_ns != (void *)-1;
}

/* A reading of the machine's own clock, or -1 if there is no such clock. */
int64_t real_ns(clockid_t clock)
{
    struct timespec time;
    return clock_gettime(clock, &time) ? -1 : time.tv_sec * SECOND_NS + time.tv_nsec;
}

int64_t now_ns(void)
{
    return real_ns(CLOCK_MONOTONIC) + *lead_ns;
}

bool is_skipping_clock(clockid_t clock)
{
    return !counts_cpu_time(clock) && real_ns(clock) >= 0;
}

/* When the controller will see this reading on one of its clocks. The lead cancels out. */
int64_t deadline_at(clockid_t clock, int64_t reading_ns)
{
    int64_t apart_ns = real_ns(clock);
    return reading_ns - apart_ns + real_ns(CLOCK_MONOTONIC);
}

struct timespec as_timespec(int64_t ns)
{
    return (struct timespec){ns / SECOND_NS, ns % SECOND_NS};
}

/* The first reason is kept. Waits and timers are still served, at the real pace. */
void stop_skipping(pid_t culprit, const char *why)
{
    if (*why_not_skipping)
        return;
    char name[32] = "a process";
    FILE *file = open_proc(culprit, "comm");
    if (file) {
        (void)!fscanf(file, "%31[^\n]", name);
        fclose(file);
    }
    snprintf(why_not_skipping, sizeof why_not_skipping, "%s %s", name, why);
}

/* For a program that asks the kernel for the time, and not its vDSO. False for any other call. */
bool answer_clock_call(struct thread *thread, registers *call, long *result)
{
    long first = *argument(call, 0), second = *argument(call, 1);
    int64_t unix_ns = real_ns(CLOCK_REALTIME) + *lead_ns;
    struct timespec buffer;
    *result = 0;
    switch (call->orig_rax) {
    case SYS_clock_gettime:
        return is_skipping_clock(first) && read_memory(thread, second, &buffer, sizeof buffer) &&
               buffer.tv_nsec != ASKED_BY_THE_STAND_IN &&
               write_time(thread, second, TIMESPEC, real_ns(first) + *lead_ns);
    case SYS_gettimeofday:
        return first && write_time(thread, first, TIMEVAL, unix_ns);
    case SYS_time:
        *result = unix_ns / SECOND_NS;
        return !first || write_memory(thread, first, result, sizeof *result);
    }
    return false;
}

/* The thread has stopped at the end of `times` or `sysinfo`, which both count from the boot. */
void add_lead_to_uptime(struct thread *thread, registers *call)
{
    long uptime_s = (real_ns(CLOCK_BOOTTIME) + *lead_ns) / SECOND_NS + 1; /* it rounds up */
    if (call->orig_rax == SYS_sysinfo)
        write_memory(thread, *argument(call, 0), &uptime_s, sizeof uptime_s);
    else
        call->rax += *lead_ns / (SECOND_NS / sysconf(_SC_CLK_TCK));
    ptrace(PTRACE_SETREGS, thread->id, 0, call);
}
