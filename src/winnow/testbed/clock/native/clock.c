/* The controller's clock: the machine's, plus a lead that only ever grows. */
#include "faults.h"
#include "timekeeper.h"

#include <fcntl.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/ptrace.h>
#include <sys/shm.h>
#include <sys/sysinfo.h>
#include <sys/timex.h>

char why_not_skipping[200];
int lead_memory;
char clock_path[PATH_MAX / 2];
volatile int64_t *lead_ns;
bool has_changed_a_pace, is_spoilt;
int64_t gaps;
volatile struct shared_clock *shared;

/* System V memory is attached by a number. So a process needs no path to it and no descriptor, and
 * may have changed its root folder or its user. */
static void *make_segment(void)
{
    lead_memory = shmget(IPC_PRIVATE, sizeof *shared, IPC_CREAT | 0644);
    void *segment = shmat(lead_memory, NULL, 0);
    shmctl(lead_memory, IPC_RMID, NULL); /* it lasts for as long as anyone has it attached */
    return segment;
}

/* A process in an image has System V memory of its own, where that number means nothing. But it
 * always has the run's folder, since it lacks the rights to change its root. */
static void *make_file(void)
{
    int file = open(clock_path, O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0644);
    if (file < 0 || posix_fallocate(file, 0, sizeof *shared)) /* or a full disk would mean SIGBUS */
        return MAP_FAILED;
    return mmap(NULL, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
}

bool make_clock(void)
{
    shared = *clock_path ? make_file() : make_segment();
    if (shared == MAP_FAILED)
        return false;
    lead_ns = &shared->lead_ns;
    shared->first_skip_ns = NEVER;
    return true;
}

/* A reading of the machine's own clock, or -1 if there is no such clock. The vDSO would need the
 * processor's counter (see counter.c). */
int64_t real_ns(clockid_t clock)
{
    struct timespec time;
    return syscall(SYS_clock_gettime, clock, &time) ? -1 : time.tv_sec * SECOND_NS + time.tv_nsec;
}

int64_t now_ns(void)
{
    return real_ns(CLOCK_MONOTONIC) + *lead_ns;
}

static clockid_t cpu_clock_of(pid_t process)
{
    return ~(unsigned)process << 3 | 2; /* the id that clock_getcpuclockid would give */
}

int64_t cpu_time_ns(pid_t process)
{
    return real_ns(cpu_clock_of(process));
}

/* The kernel adds up the CPU times of a process's threads at each reading, unless a timer runs on
 * that clock: it then keeps the total. So this sets one that is never due. */
bool keep_cpu_total(pid_t process, timer_t *timer)
{
    struct sigevent ignored = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGURG};
    if (timer_create(cpu_clock_of(process), &ignored, timer))
        return false;
    timer_settime(*timer, 0, &(struct itimerspec){.it_value = as_timespec(NEVER / 64)}, NULL);
    return true;
}

bool is_skipping_clock(clockid_t clock)
{
    return !counts_cpu_time(clock) && real_ns(clock) >= 0;
}

/* A clock that stands still has deadlines all the same, so that its waits keep their lengths. */
static double speed_at(int64_t percent)
{
    return percent ? percent / 100.0 : 1e-4;
}

static double speed_of(int pace)
{
    return speed_at(100 + shared->paces[pace].gain_percent);
}

/* What a process with this pace reads on one of its clocks just now. */
int64_t reading_of(int pace, clockid_t clock)
{
    const volatile struct pace *own = &shared->paces[pace], *used = pace_of(shared, own, clock);
    int64_t ns = used->version ? own_time_ns(used, now_ns()) + shared->offsets_ns[clock % CLOCK_COUNT]
                               : real_ns(clock) + *lead_ns;
    return ns + day_shift_ns(own, clock);
}

/* When it will see this reading on one of its clocks. */
int64_t deadline_at(int pace, clockid_t clock, int64_t reading_ns)
{
    int64_t left_ns = reading_ns - reading_of(pace, clock);
    return now_ns() + shared_length_ns(follows_pace(clock) ? pace : 0, left_ns);
}

/* A length of time on the clock of such a process, as one on the shared clock; and the reverse. */
int64_t shared_length_ns(int pace, int64_t own_ns)
{
    return scaled(own_ns, 1 / speed_of(pace));
}

int64_t own_length_ns(int pace, int64_t shared_ns)
{
    return scaled(shared_ns, speed_of(pace));
}

/* The clock goes on from its present reading at the new speed, so it never jumps. */
void set_speed(int pace, int percent)
{
    volatile struct pace *changed = &shared->paces[pace];
    double factor = speed_of(pace) / speed_at(percent);
    for (clockid_t clock = 0; !pace && !changed->version && clock < CLOCK_COUNT; clock++) {
        int64_t monotonic_ns = real_ns(CLOCK_MONOTONIC); /* first, so that no clock steps back */
        clockid_t fine = clock == CLOCK_REALTIME_COARSE ? CLOCK_REALTIME : clock;
        shared->offsets_ns[clock] = follows_pace(clock) ? 0 : real_ns(fine) - monotonic_ns;
    }
    __atomic_add_fetch(&changed->version, 1, __ATOMIC_SEQ_CST);
    int64_t now = now_ns();
    changed->ahead_ns = own_time_ns(changed, now) - now;
    changed->since_ns = now;
    changed->gain_percent = percent - 100;
    changed->version++;
    has_changed_a_pace = true;
    move_waits(pace, factor);
    move_timers(pace, factor);
}

/* As under POSIX, a wait or a timer for a time of day still ends when the clock shows that time. */
void shift_time_of_day(int pace, int64_t ahead_ns)
{
    int64_t sooner_ns = shared_length_ns(0, ahead_ns - shared->paces[pace].day_shift_ns);
    shared->paces[pace].day_shift_ns = ahead_ns;
    has_changed_a_pace = true;
    shift_waits(pace, sooner_ns);
    shift_timers(pace, sooner_ns);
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

/* The controller may have been misled, or harmed, by what was done to its clocks. */
void spoil_run(pid_t culprit, const char *why)
{
    if (!is_spoilt)
        *why_not_skipping = 0;
    is_spoilt = true;
    stop_skipping(culprit, why);
}

/* A process reads a clock that cannot be moved on. That is harmless if nothing was skipped yet. */
void go_by_the_machine(pid_t culprit, const char *why)
{
    (*lead_ns ? spoil_run : stop_skipping)(culprit, why);
}

static bool is_for_the_stand_in(struct thread *thread, long address)
{
    struct timespec buffer;
    return read_memory(thread, address, &buffer, sizeof buffer) &&
           buffer.tv_nsec == ASKED_BY_THE_STAND_IN;
}

/* For a program that asks the kernel for the time, and not its vDSO. False for any other call. */
bool answer_clock_call(struct thread *thread, registers *call, long *result)
{
    long first = *argument(call, 0), second = *argument(call, 1);
    int64_t unix_ns = reading_of(thread->pace, CLOCK_REALTIME);
    struct sysinfo machine;
    *result = 0;
    switch (call->orig_rax) {
    case SYS_clock_gettime:
        return is_skipping_clock(first) &&
               !is_for_the_stand_in(thread, second) &&
               write_time(thread, second, TIMESPEC, reading_of(thread->pace, first));
    case SYS_gettimeofday:
        return first && write_time(thread, first, TIMEVAL, unix_ns);
    case SYS_sysinfo:
        add_detour(thread, call, 0);
        sysinfo(&machine);
        machine.uptime = (real_ns(CLOCK_BOOTTIME) + *lead_ns) / SECOND_NS + 1; /* it rounds up */
        return write_memory(thread, first, &machine, sizeof machine);
    case SYS_time:
        *result = unix_ns / SECOND_NS;
        return !first || write_memory(thread, first, result, sizeof *result);
    }
    return false;
}

/* The thread has stopped at the end of `adjtimex` or `clock_adjtime`, which give the time too. */
void add_lead_to_timex(struct thread *thread, registers *call)
{
    bool names_a_clock = call->orig_rax == SYS_clock_adjtime;
    long address = *argument(call, names_a_clock);
    struct timex details;
    if ((names_a_clock && (int)*argument(call, 0) != CLOCK_REALTIME) ||
        !read_memory(thread, address, &details, sizeof details))
        return;
    struct timespec now = as_timespec(reading_of(thread->pace, CLOCK_REALTIME));
    details.time.tv_sec = now.tv_sec;
    details.time.tv_usec = details.status & STA_NANO ? now.tv_nsec : now.tv_nsec / 1000;
    write_memory(thread, address, &details, sizeof details);
}

/* The thread has stopped at the end of `times`, which counts from the boot. */
void add_lead_to_ticks(struct thread *thread, registers *call)
{
    call->rax += *lead_ns / (SECOND_NS / sysconf(_SC_CLK_TCK));
    ptrace(PTRACE_SETREGS, thread->id, 0, call);
}
