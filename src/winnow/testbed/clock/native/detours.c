/* Lets a program look at an old file without being stopped.
 *
 * Python calls `stat` thousands of times as it starts. The timekeeper has to mend the answer only
 * if the file was stamped after the first skip (file_times.c), but a filter cannot know that. So
 * where the C library makes the call, a jump to a few instructions of ours is put in:
 *
 *     mov $SYS_newfstatat, %eax    becomes    jmp detour
 *     syscall                                 syscall
 *
 * The detour makes the call with a mark that the filter lets pass. If all three times are old, it
 * goes on after the `syscall`. If not, it goes back to that, and the call is made again and stopped.
 * Only the process's private copy of the code is changed, and only while it has a single thread.
 * A call that is made in any other way is always stopped.
 */
#include "timekeeper.h"

#include <stddef.h>
#include <string.h>

#define DETOUR_BYTES 128
#define MOVE_TO_EAX 0xb8
#define JUMP 0xe9

/* Each label follows a number that is filled in for the place at hand. */
extern const char detour[], after_number[], after_buffer[], after_limit[], after_onward[],
    after_second_number[], after_back[];
__asm__(".pushsection .rodata\n"
        "detour: lea -128(%rsp), %rsp\n" /* past the red zone */
        "    push %r9\n"
        "    mov $" TEXT_OF(ON_A_DETOUR) ", %r9d\n"
        "    mov $0, %eax; after_number:\n"
        "    syscall\n"
        "    pop %r9\n"
        "    lea 128(%rsp), %rsp\n"
        "    test %rax, %rax\n"
        "    js 1f\n"
        "    mov %rdx, %r11; after_buffer:\n" /* every system call overwrites r11 and rcx */
        "    movabs $0, %rcx; after_limit:\n"
        "    mov (%rcx), %rcx\n"
        "    cmp %rcx, 72(%r11); jge 2f\n" /* st_atime, st_mtime and st_ctime */
        "    cmp %rcx, 88(%r11); jge 2f\n"
        "    cmp %rcx, 104(%r11); jge 2f\n"
        "1:  .byte 0xe9; .long 0; after_onward:\n"
        "2:  mov $0, %eax; after_second_number:\n"
        "    .byte 0xe9; .long 0; after_back:\n"
        ".popsection");
#define FROM_RSI_TO_R11 0xf3 /* the last byte of that `mov`, if the buffer is the second argument */

struct __attribute__((packed)) call_site {
    uint8_t operation;
    int32_t operand;
    uint16_t system_call;
    uint8_t next; /* it makes up a whole word */
};

static void fill_in(char *code, const char *label, int64_t number, size_t size)
{
    memcpy(code + (label - detour) - size, &number, size);
}

/* The thread has stopped at the start of a call that fills a `struct stat`. */
void add_detour(struct thread *thread, registers *call, int buffer_argument)
{
    struct group *group = thread->group;
    struct call_site site;
    long from = call->rip - offsetof(struct call_site, next);
    long back = from + offsetof(struct call_site, system_call);
    long to = group->detours + group->detour_count * DETOUR_BYTES;
    bool is_in_reach = to - from < INT32_MAX / 2 && from - to < INT32_MAX / 2;
    if (!group->detours || group->detour_count == PAGE_SIZE / DETOUR_BYTES || !is_in_reach ||
        group->thread_count > 1 || may_wake_unseen || !read_memory(thread, from, &site, sizeof site))
        return;
    if (site.operation != MOVE_TO_EAX || site.operand != (long)call->orig_rax ||
        site.system_call != SYSCALL_INSTRUCTION)
        return;
    char code[DETOUR_BYTES] = "";
    memcpy(code, detour, after_back - detour);
    fill_in(code, after_number, call->orig_rax, 4);
    fill_in(code, after_second_number, call->orig_rax, 4);
    if (buffer_argument == 1)
        fill_in(code, after_buffer, FROM_RSI_TO_R11, 1);
    fill_in(code, after_limit, group->shared_clock + offsetof(struct shared_clock, first_skip_s), 8);
    fill_in(code, after_onward, call->rip - (to + (after_onward - detour)), 4);
    fill_in(code, after_back, back - (to + (after_back - detour)), 4);
    site.operation = JUMP;
    site.operand = to - back;
    group->detour_count++;
    if (write_code(thread, to, code, after_back - detour))
        write_code(thread, from, &site, sizeof site);
}
