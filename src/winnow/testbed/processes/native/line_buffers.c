/* A preloaded library that makes a program send each line of its stdout at once, even to a pipe.
 *
 * The C library is simply told to. Python, Perl and Ruby have buffers of their own, and empty them
 * after each line only for a terminal. They find that out once, as they set up stdin, stdout and
 * stderr in that order, and only then are they told that stdout is one. The program that they run
 * asks later, and hears the truth, so its logger writes just what it always writes to a pipe.
 */
#include <stdio.h>
#include <termios.h>
#include <unistd.h>

/* The address of each is null in a program that lacks it. */
#pragma weak stdout
#pragma weak setvbuf
#pragma weak tcgetattr
__attribute__((weak)) extern void Py_Initialize(void), perl_construct(void), ruby_init(void);
__attribute__((visibility("hidden"))) void watch_main_thread(void);

__attribute__((constructor)) static void buffer_by_lines(void)
{
    if (setvbuf)
        setvbuf(stdout, NULL, _IOLBF, 0);
}

int isatty(int descriptor)
{
    static enum { BEFORE_SETUP, IN_SETUP, AFTER_SETUP } stage;
    if (descriptor == STDIN_FILENO && stage == BEFORE_SETUP)
        stage = Py_Initialize || perl_construct || ruby_init ? IN_SETUP : AFTER_SETUP;
    if (descriptor == STDERR_FILENO && stage == IN_SETUP) {
        stage = AFTER_SETUP;
        watch_main_thread();
    }
    struct termios settings;
    return (descriptor == STDOUT_FILENO && stage == IN_SETUP) || !tcgetattr(descriptor, &settings);
}

/* This stands in for C++'s std::ios_base::sync_with_stdio, which would give std::cout a buffer of
 * its own. The standard lets the streams stay synchronised. */
_Bool _ZNSt8ios_base15sync_with_stdioEb(void)
{
    return 1;
}

/* Without this, AddressSanitizer refuses to start behind a preloaded library. output.py puts the
 * same into the environment, but a start script may replace that. */
const char *__asan_default_options(void)
{
    return "verify_asan_link_order=0";
}
