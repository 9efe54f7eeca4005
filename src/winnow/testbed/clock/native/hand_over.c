/* Gives a new program the stand-in vDSO, between its exec and its first instruction.
 *
 * The program is made to call mmap, for the stand-in's page and that of detours.c, and shmat, for
 * the lead. If that is in a file, it calls open, mmap and close instead. Then the address of the vDSO
 * is changed in the auxiliary vector on its stack. Last, it is made to give up the processor's
 * counter (counter.c). Each step is taken when the thread next stops, so that other threads never
 * have to wait for this one.
 */
#include "faults.h"

#include <elf.h>
#include <fcntl.h>
#include <stddef.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/shm.h>

#define CODE_SEGMENT_OF_64_BITS 0x33
#define MOVED_TO "/.winnow" /* system/reaper.py has the same */

/* The stand-in is a part of this program's own file. */
extern const char stand_in[], stand_in_end[];
__asm__(".pushsection .rodata\n"
        "stand_in: .incbin \"vdso.so\"\n"
        "stand_in_end: .zero 8\n"
        ".popsection");

bool is_starting_a_build = true, has_left_out_a_program;
static long clock_gettime_offset; /* in the kernel's vDSO, which is the same in every process */

bool find_kernels_clock(void)
{
    const char *vdso = (const char *)getauxval(AT_SYSINFO_EHDR);
    if (!vdso)
        return false;
    const Elf64_Ehdr *header = (const void *)vdso;
    const Elf64_Shdr *sections = (const void *)(vdso + header->e_shoff);
    for (const Elf64_Shdr *table = sections; table < sections + header->e_shnum; table++) {
        if (table->sh_type != SHT_DYNSYM)
            continue;
        const Elf64_Sym *symbols = (const void *)(vdso + table->sh_offset);
        const char *names = vdso + sections[table->sh_link].sh_offset;
        for (size_t at = 0; at < table->sh_size / sizeof *symbols; at++)
            if (!strcmp(names + symbols[at].st_name, "__vdso_clock_gettime"))
                clock_gettime_offset = symbols[at].st_value;
    }
    return clock_gettime_offset;
}

static long peek(struct thread *thread, long address)
{
    long word = 0;
    read_memory(thread, address, &word, sizeof word);
    return word;
}

/* Where the stack has the vDSO's address, or 0. The stack holds the count of arguments, then the
 * arguments and the environment, each ended by a 0, and then pairs of a key and a value. */
static long find_vdso_entry(struct thread *thread)
{
    long address = thread->at_call.rsp + 8 * (peek(thread, thread->at_call.rsp) + 2);
    while (peek(thread, address))
        address += 8;
    for (address += 8; peek(thread, address) != AT_NULL; address += 16)
        if (peek(thread, address) == AT_SYSINFO_EHDR)
            return address + 8;
    return 0;
}

static void make_it_call(struct thread *thread, long number, const long arguments[6])
{
    registers call = thread->at_call;
    call.rax = number;
    for (int index = 0; index < 6; index++)
        *argument(&call, index) = arguments[index];
    ptrace(PTRACE_SETREGS, thread->id, 0, &call);
}

static void write_path_of_the_clock(struct thread *thread, long address)
{
    char way[PATH_MAX];
    int root_length = snprintf(way, sizeof way, "/proc/%d/root", thread->id);
    snprintf(way + root_length, sizeof way - root_length, MOVED_TO "%s", clock_path);
    const char *path = access(way, F_OK) ? clock_path : way + root_length;
    write_code(thread, address, path, strlen(path) + 1);
}

static bool is_of_a_start(const struct thread *thread)
{
    return is_starting_a_build && thread->is_targets;
}

static void swap_vdso(struct thread *thread, long lead_address)
{
    long page = thread->vdso_address, entry = find_vdso_entry(thread);
    if (!entry && ptrace(PTRACE_GETREGS, thread->id, 0, &(registers){0}))
        return; /* it has just been killed */
    long pace_address = lead_address + offsetof(struct shared_clock, paces[thread->pace]);
    if (page < 0 || !entry || lead_address < 0) {
        stop_skipping(thread->process, "could not be given the shared clock");
        has_left_out_a_program |= is_of_a_start(thread);
        gaps |= A_PROGRAM_WAS_LEFT_OUT;
        /* The lead is now final, so a copy of it will do. */
        lead_address = page + SETTINGS_OFFSET + offsetof(struct settings, last_lead_ns);
        pace_address = 0;
    }
    thread->group->shared_clock = lead_address;
    thread->group->detours = pace_address ? page + PAGE_SIZE : 0;
    thread->group->detour_count = 0;
    if (page < 0 || !entry)
        return;
    long kernels_clock = may_skip ? 0 : peek(thread, entry) + clock_gettime_offset;
    struct settings settings = {(void *)kernels_clock, (void *)lead_address, (void *)pace_address,
                                *lead_ns};
    write_code(thread, page, stand_in, stand_in_end - stand_in);
    write_code(thread, page + SETTINGS_OFFSET, &settings, sizeof settings);
    write_code(thread, entry, &page, sizeof page);
}

/* The thread has stopped at the start or the end of a system call. */
void continue_hand_over(struct thread *thread)
{
    enum { AFTER_EXEC = 1, BEFORE_MMAP, AFTER_MMAP, BEFORE_OPEN, AFTER_OPEN, BEFORE_ATTACHING,
           AFTER_ATTACHING, BEFORE_CLOSE, AFTER_CLOSE, BEFORE_PRCTL, AFTER_PRCTL };
    registers now;
    if (ptrace(PTRACE_GETREGS, thread->id, 0, &now))
        return;
    switch (thread->hand_over_step++) {
    case AFTER_EXEC:
        thread->at_call = now;
        errno = 0;
        thread->first_instruction = ptrace(PTRACE_PEEKTEXT, thread->id, now.rip, 0);
        if (errno || now.cs != CODE_SEGMENT_OF_64_BITS) {
            if (errno != ESRCH) { /* which says only that it has been killed */
                (is_of_a_start(thread) ? go_by_the_machine : stop_skipping)(
                    thread->process, "is no 64-bit program, or may not be read");
                has_left_out_a_program |= is_of_a_start(thread);
                gaps |= A_PROGRAM_WAS_LEFT_OUT;
            }
            thread->hand_over_step = 0;
            break;
        }
        buffer_by_lines(thread);
        ptrace(PTRACE_POKETEXT, thread->id, now.rip, SYSCALL_INSTRUCTION);
        long mapping[6] = {0, 2 * PAGE_SIZE, PROT_READ | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1};
        make_it_call(thread, SYS_mmap, mapping);
        break;
    case AFTER_MMAP:
        thread->vdso_address = now.rax;
        if (*clock_path) { /* the page is free until the stand-in is written there */
            write_path_of_the_clock(thread, now.rax);
            make_it_call(thread, SYS_openat, (long[6]){AT_FDCWD, now.rax, O_RDONLY | O_CLOEXEC});
        } else {
            thread->hand_over_step = BEFORE_ATTACHING;
            make_it_call(thread, SYS_shmat, (long[6]){lead_memory, 0, SHM_RDONLY});
        }
        break;
    case AFTER_OPEN:
        make_it_call(thread, SYS_mmap, (long[6]){0, sizeof *shared, PROT_READ, MAP_SHARED, now.rax});
        break;
    case AFTER_ATTACHING:
        swap_vdso(thread, now.rax);
        if (*clock_path) {
            make_it_call(thread, SYS_close, (long[6]){*argument(&now, 4)});
            break;
        }
        /* falls through */
    case AFTER_CLOSE:
        thread->hand_over_step = BEFORE_PRCTL;
        long counter = may_skip ? PR_TSC_SIGSEGV : PR_TSC_ENABLE;
        make_it_call(thread, SYS_prctl, (long[6]){PR_SET_TSC, counter});
        break;
    case AFTER_PRCTL:
        ptrace(PTRACE_POKETEXT, thread->id, thread->at_call.rip, thread->first_instruction);
        ptrace(PTRACE_SETREGS, thread->id, 0, &thread->at_call);
        thread->hand_over_step = 0;
    }
}
