/* A stand-in for the kernel's vDSO, the small library through which every program reads the clock.
 *
 * It returns the kernel's time plus the lead. The C library, Go and the JVM all find the vDSO by an
 * address that they are given at their start, so it reaches static programs too.
 */
#include <sys/syscall.h>
#include <sys/time.h>

#include "vdso.h"

#define SECOND_NS 1000000000L

__attribute__((visibility("hidden"))) extern struct settings settings;

static int ask_the_kernel(clockid_t clock, struct timespec *time)
{
    if (settings.kernels_clock_gettime)
        return settings.kernels_clock_gettime(clock, time);
    long result = SYS_clock_gettime;
    __asm__ volatile("syscall"
                     : "+a"(result)
                     : "D"((long)clock), "S"(time), "d"(ASKED_BY_THE_STAND_IN)
                     : "rcx", "r11", "memory");
    /* A later call of the program's own must not find the mark left in the register. */
    __asm__ volatile("xor %%edx, %%edx" : : : "rdx", "cc");
    return result;
}

/* If the pace changes during a reading, it reads again, or the clock might seem to go backwards.
 * For the same reason, a coarse clock is read finely once its pace has ever been changed. */
static int read_clock(clockid_t clock, struct timespec *time)
{
    const volatile struct shared_clock *shared = (const volatile void *)settings.lead_ns;
    int may_be_paced = settings.pace && !counts_cpu_time(clock) && clock <= CLOCK_TAI;
    const volatile struct pace *pace = may_be_paced ? pace_of(shared, settings.pace, clock) : 0;
    int64_t ns, version;
    do {
        version = pace ? pace->version : 0;
        struct timespec real = {.tv_nsec = ASKED_BY_THE_STAND_IN};
        int error = ask_the_kernel(version ? CLOCK_MONOTONIC : clock, &real);
        if (error)
            return error;
        ns = real.tv_sec * SECOND_NS + real.tv_nsec;
        ns += counts_cpu_time(clock) ? 0 : *settings.lead_ns;
        ns = version ? own_time_ns(pace, ns) + shared->offsets_ns[clock] : ns;
    } while (pace && (version % 2 || version != pace->version));
    ns += day_shift_ns(settings.pace, clock);
    *time = (struct timespec){ns / SECOND_NS, ns % SECOND_NS};
    return 0;
}

int __vdso_clock_gettime(clockid_t clock, struct timespec *time)
{
    return read_clock(clock, time);
}

int __vdso_gettimeofday(struct timeval *time, struct timezone *zone)
{
    struct timespec now;
    int error = read_clock(CLOCK_REALTIME, &now);
    if (time && !error)
        *time = (struct timeval){now.tv_sec, now.tv_nsec / 1000};
    if (zone)
        *zone = (struct timezone){0};
    return error;
}

time_t __vdso_time(time_t *seconds)
{
    struct timespec now = {0};
    read_clock(CLOCK_REALTIME, &now);
    if (seconds)
        *seconds = now.tv_sec;
    return now.tv_sec;
}
