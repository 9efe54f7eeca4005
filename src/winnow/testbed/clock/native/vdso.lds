/* Lays the stand-in out as the kernel's vDSO is: one read-only segment that needs no relocation. */
SECTIONS {
    settings = . + 0xfe0; /* SETTINGS_OFFSET in vdso.h */
    . = SIZEOF_HEADERS;
    .hash : { *(.hash) } :text
    .gnu.hash : { *(.gnu.hash) }
    .dynsym : { *(.dynsym) }
    .dynstr : { *(.dynstr) }
    .gnu.version : { *(.gnu.version) }
    .gnu.version_d : { *(.gnu.version_d) }
    .dynamic : { *(.dynamic) } :text :dynamic
    .text : { *(.text*) *(.rodata*) } :text
    /DISCARD/ : { *(.eh_frame*) *(.note*) *(.comment) }
}
PHDRS {
    text PT_LOAD FLAGS(5) FILEHDR PHDRS;
    dynamic PT_DYNAMIC FLAGS(4);
}
VERSION {
    LINUX_2.6 { global: __vdso_clock_gettime; __vdso_gettimeofday; __vdso_time; local: *; };
}
