/* Notices that a traced process is dying of a fault, and has its stack read. See deaths.c. */
#pragma once

#include "timekeeper.h"

/* Call one of these while the thread is stopped: before it takes a signal, or as its process exits.
 * If the process is dying of a fault, or fails, it returns true, and `begin_report` is to follow. */
bool dies_of_signal(pid_t thread, int signal);
bool ends_its_process(pid_t thread, const registers *call);
/* If it returns true, leave the thread stopped. `end_report` lets it go on to its death. */
bool begin_report(int lifeline);
void end_report(pid_t ended_child);

int watch_for_deaths(pid_t reaper);
