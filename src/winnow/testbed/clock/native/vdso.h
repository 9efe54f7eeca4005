/* What the stand-in vDSO and the timekeeper agree on. */
#pragma once

#include <stdint.h>
#include <time.h>

/* Each process has its own copy, at the end of the page that holds the stand-in. vdso.lds has the
 * same offset. To give one replica a clock of its own, point its processes at another lead. */
#define SETTINGS_OFFSET 0xfe0
struct settings {
    int (*kernels_clock_gettime)(clockid_t, struct timespec *);
    const volatile int64_t *lead_ns;
    int64_t last_lead_ns; /* for a process that cannot reach the shared memory */
};

/* On a machine with no fast clock, the kernel's vDSO makes a system call. The stand-in puts this in
 * the buffer first, so that the timekeeper does not add the lead to that call as well. */
#define ASKED_BY_THE_STAND_IN 0x57494e4e4f57L

/* The clocks that count CPU time must not skip. Those of other processes have negative ids. */
static inline int counts_cpu_time(clockid_t clock)
{
    return clock < 0 || clock == CLOCK_PROCESS_CPUTIME_ID || clock == CLOCK_THREAD_CPUTIME_ID;
}
