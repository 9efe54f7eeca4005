/* Shows the processor's own counter (`rdtsc`) on the controller's clock.
 *
 * In a run that skips time, the kernel is told to answer that instruction with SIGSEGV (see
 * hand_over.c). The timekeeper swallows the signal, and gives the thread the reading that the counter
 * would have if the skipped time had really passed. The kernel's vDSO uses the same instruction, so
 * the stand-in then asks for the time with a system call instead, which is never stopped.
 */
#include "timekeeper.h"

#include <signal.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>

/* Two readings that lie this far apart give the counter's rate to about one part in 20,000. */
#define CALIBRATION_NS 2000000
/* A reading takes a thread several hundred times as long as it should. More than these, and so many
 * for each second of CPU time, would slow it down enough to change what it does. */
#define FREE_READINGS 20000
#define READINGS_A_SECOND 10000

static const char rdtsc[] = {0x0f, 0x31}, rdtscp[] = {0x0f, 0x01, 0xf9};

static struct moment {
    int64_t ns;
    uint64_t ticks;
} first;
static double ticks_per_ns;

/* The core may be lost between the two readings, so the quickest of a few tries is taken. */
static struct moment read_both(void)
{
    struct moment best = {0};
    for (uint64_t tries = 0, quickest = UINT64_MAX; tries < 8; tries++) {
        uint64_t before = __builtin_ia32_rdtsc();
        int64_t ns = real_ns(CLOCK_MONOTONIC);
        uint64_t took = __builtin_ia32_rdtsc() - before;
        if (took < quickest) {
            quickest = took;
            best = (struct moment){ns, before + took / 2};
        }
    }
    return best;
}

/* To be called before any process is adopted. False if this machine does not allow it. */
bool trap_counter(void)
{
    first = read_both();
    nanosleep(&(struct timespec){0, CALIBRATION_NS}, NULL);
    struct moment second = read_both();
    ticks_per_ns = (double)(second.ticks - first.ticks) / (second.ns - first.ns);
    /* The timekeeper does without the counter too. On a virtual machine it can take 9 µs to switch
     * between a thread that may read it and one that may not, and each stop is two switches. */
    return !prctl(PR_SET_TSC, PR_TSC_SIGSEGV);
}

/* The kernel wipes out a process's handler if the thread had blocked the signal. Go and the JVM
 * need theirs, and would crash some time later. */
static void require_its_handler(struct thread *thread)
{
    if (!thread->group->catches_faults || is_catching_faults(thread->id))
        return;
    thread->group->catches_faults = false;
    spoil_run(thread->process, "reads the processor's counter while it blocks SIGSEGV");
}

bool is_catching_faults(pid_t id)
{
    return proc_number(id, "status", "SigCgt: %lx") >> (SIGSEGV - 1) & 1;
}

static void count_reading(struct thread *thread)
{
    int64_t seconds = cpu_time_ns(thread->process) / SECOND_NS;
    if (++thread->counter_readings > FREE_READINGS + seconds * READINGS_A_SECOND)
        spoil_run(thread->process, "reads the processor's counter too often");
}

/* The core on which the thread last ran, which `rdtscp` gives as well. */
static long core_of(const struct thread *thread)
{
    char stat[1024] = "";
    long core = 0;
    (void)!pread(thread->stat_file, stat, sizeof stat - 1, 0);
    sscanf(stat_field(stat, 39) ?: "", "%ld", &core);
    return core;
}

/* The thread is about to get SIGSEGV. True if it only wanted the counter, which it now has. */
bool answer_counter(struct thread *thread)
{
    siginfo_t details;
    registers at;
    char code[sizeof rdtscp];
    if (!may_skip || ptrace(PTRACE_GETSIGINFO, thread->id, 0, &details) ||
        details.si_code != SI_KERNEL || ptrace(PTRACE_GETREGS, thread->id, 0, &at))
        return false;
    if (!read_memory(thread, at.rip, code, sizeof rdtsc)) {
        if (errno != EFAULT && errno != ESRCH)
            spoil_run(thread->process, "may have read the processor's counter, and hides its memory");
        return false;
    }
    if (!memcmp(code, rdtsc, sizeof rdtsc)) {
        at.rip += sizeof rdtsc;
    } else if (read_memory(thread, at.rip, code, sizeof code) && !memcmp(code, rdtscp, sizeof code)) {
        at.rip += sizeof rdtscp;
        at.rcx = core_of(thread);
    } else {
        return false;
    }
    uint64_t ticks = first.ticks + (uint64_t)((now_ns() - first.ns) * ticks_per_ns);
    at.rax = (uint32_t)ticks;
    at.rdx = ticks >> 32;
    ptrace(PTRACE_SETREGS, thread->id, 0, &at);
    require_its_handler(thread);
    count_reading(thread);
    return true;
}
