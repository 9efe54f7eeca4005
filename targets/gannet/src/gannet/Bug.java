package gannet;

import java.util.Locale;

/** The planted bugs. README.md describes each, and names the report on which it is modelled. */
enum Bug {
    ORPHAN_NODE,
    VANISHED_PREDECESSOR,
    UNSENT_DELETE,
    WATCH_GAP,
    REBORN_NODE,
    ZOMBIE_WRITE,
    LISTED_THEN_GONE;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
