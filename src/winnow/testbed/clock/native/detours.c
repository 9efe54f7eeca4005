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
 * Only the process's private copy of the code is changed, and only while no other thread can be in
 * it. A call that is made in any other way is always stopped.
 *
 * `sysinfo` has a detour too, which works the uptime out by itself. A JVM makes that call a thousand
 * times as it starts, to ask for the free memory.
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
        "    .irp stamp, 72, 88, 104\n" /* st_atim, st_mtim and st_ctim */
        "    imul $1000000000, \\stamp(%r11), %rax\n"
        "    add \\stamp + 8(%r11), %rax\n"
        "    cmp %rcx, %rax; jge 2f\n"
        "    .endr\n"
        "    xor %eax, %eax\n"
        "1:  .byte 0xe9; .long 0; after_onward:\n"
        "2:  mov $0, %eax; after_second_number:\n"
        "    .byte 0xe9; .long 0; after_back:\n"
        "    .org detour + " TEXT_OF(DETOUR_BYTES) "\n" /* which fails if it is longer */
        ".popsection");
#define FROM_RSI_TO_R11 0xf3 /* the last byte of that `mov`, if the buffer is the second argument */

extern const char uptime_detour[], after_lead[], after_uptime[];
__asm__(".pushsection .rodata\n"
        "uptime_detour: lea -144(%rsp), %rsp\n" /* past the red zone, with room for a timespec */
        "    push %r9; push %rdi; push %rsi; push %rdx\n"
        "    mov $" TEXT_OF(ON_A_DETOUR) ", %r9d\n"
        "    mov $" TEXT_OF(SYS_sysinfo) ", %eax\n"
        "    syscall\n"
        "    test %rax, %rax\n"
        "    js 1f\n"
        "    mov %rdi, %r9\n"
        "    mov $" TEXT_OF(CLOCK_BOOTTIME) ", %edi\n"
        "    lea 32(%rsp), %rsi\n"
        "    mov $(" TEXT_OF(ASKED_BY_THE_STAND_IN) " & 0xffffffff), %edx\n"
        "    mov $" TEXT_OF(SYS_clock_gettime) ", %eax\n"
        "    syscall\n"
        "    movabs 0, %rax; after_lead:\n"
        "    add 8(%rsi), %rax\n"
        "    xor %edx, %edx; mov $1000000000, %ecx; div %rcx\n"
        "    add (%rsi), %rax; inc %rax\n" /* the kernel rounds it up */
        "    mov %rax, (%r9)\n"
        "    xor %eax, %eax\n"
        "1:  pop %rdx; pop %rsi; pop %rdi; pop %r9\n"
        "    lea 144(%rsp), %rsp\n"
        "    .byte 0xe9; .long 0; after_uptime:\n"
        "    .org uptime_detour + " TEXT_OF(DETOUR_BYTES) "\n" /* which fails if it is longer */
        ".popsection");

struct __attribute__((packed)) call_site {
    uint8_t operation;
    int32_t operand;
    uint16_t system_call;
    uint8_t next; /* it makes up a whole word */
};

/* A detour as it is being made for one place. */
struct draft {
    const char *start, *end; /* of its template */
    long address;
    char code[DETOUR_BYTES];
};

static void fill_in(struct draft *draft, const char *label, int64_t number, size_t size)
{
    memcpy(draft->code + (label - draft->start) - size, &number, size);
}

static void fill_in_jump(struct draft *draft, const char *label, long target)
{
    fill_in(draft, label, target - (draft->address + (label - draft->start)), 4);
}

/* A launcher such as Java's does its work in a second thread, while the first only waits for that. */
static bool works_alone(const struct thread *thread)
{
    const struct thread *first = find_thread(thread->process);
    int count = thread->group->thread_count;
    return count == 1 || (count == 2 && first && first != thread && is_said_to_sleep(first));
}

/* The thread has stopped at the start of a call that fills a `struct stat` or a `struct sysinfo`. */
void add_detour(struct thread *thread, registers *call, int buffer_argument)
{
    struct group *group = thread->group;
    struct call_site site;
    long from = call->rip - offsetof(struct call_site, next);
    long back = from + offsetof(struct call_site, system_call);
    long to = group->detours + group->detour_count * DETOUR_BYTES;
    bool is_in_reach = to - from < INT32_MAX / 2 && from - to < INT32_MAX / 2;
    if (!group->detours || group->detour_count == PAGE_SIZE / DETOUR_BYTES || !is_in_reach ||
        !works_alone(thread) || may_wake_unseen || !read_memory(thread, from, &site, sizeof site))
        return;
    if (site.operation != MOVE_TO_EAX || site.operand != (long)call->orig_rax ||
        site.system_call != SYSCALL_INSTRUCTION)
        return;
    bool is_of_uptime = call->orig_rax == SYS_sysinfo;
    struct draft draft = is_of_uptime ? (struct draft){uptime_detour, after_uptime, to}
                                      : (struct draft){detour, after_back, to};
    memcpy(draft.code, draft.start, draft.end - draft.start);
    if (is_of_uptime) {
        fill_in(&draft, after_lead, group->shared_clock + offsetof(struct shared_clock, lead_ns), 8);
        fill_in_jump(&draft, after_uptime, call->rip);
    } else {
        long limit = group->shared_clock + offsetof(struct shared_clock, first_skip_ns);
        fill_in(&draft, after_number, call->orig_rax, 4);
        fill_in(&draft, after_second_number, call->orig_rax, 4);
        if (buffer_argument == 1)
            fill_in(&draft, after_buffer, FROM_RSI_TO_R11, 1);
        fill_in(&draft, after_limit, limit, 8);
        fill_in_jump(&draft, after_onward, call->rip);
        fill_in_jump(&draft, after_back, back);
    }
    site.operation = JUMP;
    site.operand = to - back;
    group->detour_count++;
    if (write_code(thread, to, draft.code, draft.end - draft.start))
        write_code(thread, from, &site, sizeof site);
}
