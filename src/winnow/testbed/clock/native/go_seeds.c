/* Lets entropy.c see each seed that a Go program gives to math/rand.
 *
 * Such a program loads no library, but even a stripped one has a table of its functions. So a
 * breakpoint is put on the one function through which all those seeds pass. A thread that stops
 * there gets its argument replaced, and is stepped past the breakpoint.
 */
#include "timekeeper.h"

#include <elf.h>
#include <signal.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/ptrace.h>
#include <sys/stat.h>

#define SEEDING_FUNCTION "math/rand.(*rngSource).Seed"
#define BREAKPOINT 0xcc

/* The table begins so from Go 1.18 on. Its places are counted from its own start. */
struct function_table {
    uint32_t magic, sizes;
    uint64_t function_count, file_count, code_address;
    uint64_t names_place, other_places[3], functions_place;
};
#define MAGIC_OF_GO_1_18 0xfffffff0 /* that of Go 1.20 and later differs in its last bit */

struct bytes {
    const char *start;
    uint64_t size;
};

/* Empty unless all of that part is there. */
static struct bytes part_of(struct bytes whole, uint64_t place, uint64_t size)
{
    bool is_there = place <= whole.size && size <= whole.size - place;
    return is_there ? (struct bytes){whole.start + place, size} : (struct bytes){0};
}

static bool has_text_at(struct bytes whole, uint64_t place, const char *text)
{
    struct bytes part = part_of(whole, place, strlen(text) + 1);
    return part.start && !memcmp(part.start, text, part.size);
}

static struct bytes find_function_table(struct bytes file)
{
    const Elf64_Ehdr *head = (const void *)part_of(file, 0, sizeof *head).start;
    if (!head || head->e_type != ET_EXEC || head->e_shstrndx >= head->e_shnum)
        return (struct bytes){0};
    const Elf64_Shdr *sections =
        (const void *)part_of(file, head->e_shoff, head->e_shnum * sizeof *sections).start;
    for (int at = 0; sections && at < head->e_shnum; at++)
        if (has_text_at(file, sections[head->e_shstrndx].sh_offset + sections[at].sh_name,
                        ".gopclntab"))
            return part_of(file, sections[at].sh_offset, sections[at].sh_size);
    return (struct bytes){0};
}

/* Its address, or 0. Each function is listed with the offsets of its code and of its details. */
static long find_seeding_function(struct bytes table)
{
    const struct function_table *head = (const void *)part_of(table, 0, sizeof *head).start;
    if (!head || (head->magic & ~1U) != MAGIC_OF_GO_1_18 || !head->code_address)
        return 0;
    const uint32_t(*listed)[2] =
        (const void *)part_of(table, head->functions_place, head->function_count * 8).start;
    for (uint64_t at = 0; listed && at < head->function_count; at++) {
        const uint32_t *details =
            (const void *)part_of(table, head->functions_place + listed[at][1], 8).start;
        if (details && has_text_at(table, head->names_place + details[1], SEEDING_FUNCTION))
            return head->code_address + listed[at][0];
    }
    return 0;
}

static void set_breakpoint(struct thread *thread, bool is_set)
{
    long word = thread->group->go_seeding_code;
    word = is_set ? (word & ~0xffL) | BREAKPOINT : word;
    write_code(thread, thread->group->go_seeding, &word, sizeof word);
}

/* The thread has just made an exec. */
void watch_go_seeds(struct thread *thread)
{
    struct group *group = thread->group;
    struct stat details;
    FILE *program = thread->seed ? open_proc(thread->id, "exe") : NULL;
    if (!program)
        return;
    size_t size = fstat(fileno(program), &details) ? 0 : details.st_size;
    char *file = mmap(NULL, size, PROT_READ, MAP_PRIVATE, fileno(program), 0);
    fclose(program);
    if (file == MAP_FAILED)
        return;
    long address = find_seeding_function(find_function_table((struct bytes){file, size}));
    munmap(file, size);
    if (address && read_memory(thread, address, &group->go_seeding_code, sizeof(long))) {
        group->go_seeding = address;
        set_breakpoint(thread, true);
    }
}

/* Call it at each stop of a thread, with the signal that it is about to get, or 0. Returns true if
 * that signal is only of the breakpoint, or of the step past it. */
bool answer_go_seeding(struct thread *thread, int signal)
{
    siginfo_t details;
    registers at;
    if (thread->is_to_step)
        set_breakpoint(thread, true); /* if it has not moved yet, it will stop there again */
    thread->is_to_step = false;
    if (signal != SIGTRAP || !thread->group->go_seeding ||
        ptrace(PTRACE_GETSIGINFO, thread->id, 0, &details) ||
        ptrace(PTRACE_GETREGS, thread->id, 0, &at))
        return false;
    if (details.si_code != SI_KERNEL || (long)at.rip != thread->group->go_seeding + 1)
        return details.si_code == TRAP_TRACE;
    at.rip--;
    at.rbx = steered_seed(thread, at.rbx); /* the first argument after the receiver */
    ptrace(PTRACE_SETREGS, thread->id, 0, &at);
    set_breakpoint(thread, false);
    return thread->is_to_step = true;
}
