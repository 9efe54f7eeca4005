package gannet;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The switches for the planted bugs, and the notes of which one fired.
 *
 * <p>Notes go to the file that GANNET_NOTES names, which all replicas share. It is there for tests
 * and benchmarks: nothing in it ever changes what a replica does.
 */
final class Bugs {
    private static final ObjectMapper JSON = new ObjectMapper();

    private record Harm(Bug bug, int replica, String path) {
        /** As a violation's witness names it: "switch 7", or "h3". */
        String subject() {
            return Store.nameOf(path).replace("switch-", "switch ");
        }

        List<String> breaks() {
            if (bug == Bug.LISTED_THEN_GONE) {
                return List.of("crash");
            }
            boolean isMastership = subject().startsWith("switch ");
            return isMastership ? List.of("one-master") : List.of("blackhole", "loop", "isolation");
        }
    }

    private final int replica;
    private final Set<Bug> switchedOn = EnumSet.noneOf(Bug.class);
    private final String notesPath = System.getenv().getOrDefault("GANNET_NOTES", "");
    private final Set<Harm> unmended = new HashSet<>();
    private final Set<String> abandonedNames = new HashSet<>();

    Bugs(int replica) {
        this.replica = replica;
        for (String name : System.getenv().getOrDefault("GANNET_BUGS", "").split(",")) {
            if (name.equals("all")) {
                switchedOn.addAll(EnumSet.allOf(Bug.class));
            } else if (!name.isEmpty()) {
                switchedOn.add(named(name));
            }
        }
        // All harm but a write to the store went with the process that ran here before.
        for (Harm harm : unmendedInNotes()) {
            if (harm.replica() == replica && harm.bug() != Bug.ZOMBIE_WRITE) {
                note(harm, "mended", Map.of());
            }
        }
    }

    boolean has(Bug bug) {
        return switchedOn.contains(bug);
    }

    synchronized void fired(Bug bug, String path) {
        Harm harm = new Harm(bug, replica, path);
        if (unmended.add(harm) || bug == Bug.ZOMBIE_WRITE) {
            note(harm, "fired", Map.of());
        }
    }

    synchronized void mended(Bug bug, String path) {
        Harm harm = new Harm(bug, replica, path);
        if (unmended.remove(harm)) {
            note(harm, "mended", Map.of());
        }
    }

    synchronized void allMended(Bug... bugs) {
        for (Harm harm : List.copyOf(unmended)) {
            if (Arrays.asList(bugs).contains(harm.bug())) {
                mended(harm.bug(), harm.path());
            }
        }
    }

    synchronized void mendedForAllReplicas(Bug bug) {
        for (Harm harm : unmendedInNotes()) {
            if (harm.bug() == bug) {
                note(harm, "mended", Map.of());
            }
        }
    }

    /** A deletion that was cut short may have got through, so it is noted only if the node is seen. */
    synchronized void abandoned(String name) {
        abandonedNames.add(name);
    }

    synchronized boolean wasAbandoned(String name) {
        return abandonedNames.contains(name);
    }

    /** A replica cannot know what it has missed, so the replicas note what each of them has read. */
    synchronized void sawNode(Bug bug, String path, Network.Node node) {
        if (has(bug)) {
            note(new Harm(bug, replica, path), "read", Map.of("zxid", node.zxid(), "text", node.text()));
        }
    }

    /** Notes the nodes of which another replica has read a later, and different, text than ours. */
    synchronized void firedWhereBehind(Bug bug, Map<String, Network.Node> ours) {
        Map<String, Network.Node> latest = new HashMap<>(ours);
        for (JsonNode note : readNotes()) {
            if (note.get("what").asText().equals("read")) {
                Network.Node read = new Network.Node(note.get("text").asText(), 0, note.get("zxid").asLong());
                latest.merge(note.get("path").asText(), read,
                        (one, other) -> one.zxid() >= other.zxid() ? one : other);
            }
        }
        latest.forEach((path, node) -> {
            if (!ours.containsKey(path) || !ours.get(path).text().equals(node.text())) {
                fired(bug, path);
            }
        });
    }

    private static Bug named(String name) {
        for (Bug bug : Bug.values()) {
            if (bug.toString().equals(name)) {
                return bug;
            }
        }
        throw new IllegalArgumentException(
                "GANNET_BUGS: there is no bug " + name + " (choose among " + List.of(Bug.values()) + ")");
    }

    private List<Harm> unmendedInNotes() {
        List<Harm> harms = new ArrayList<>();
        for (JsonNode note : readNotes()) {
            Harm harm = new Harm(
                    named(note.get("bug").asText()), note.get("replica").asInt(), note.get("path").asText());
            switch (note.get("what").asText()) {
                case "fired" -> harms.add(harm);
                case "mended" -> harms.remove(harm);
                default -> {}
            }
        }
        return harms;
    }

    private List<JsonNode> readNotes() {
        List<JsonNode> notes = new ArrayList<>();
        if (notesPath.isEmpty() || !Files.exists(Path.of(notesPath))) {
            return notes;
        }
        try {
            for (String line : Files.readAllLines(Path.of(notesPath))) {
                if (line.endsWith("}")) { // or else another replica is still writing it
                    notes.add(JSON.readTree(line));
                }
            }
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        return notes;
    }

    private void note(Harm harm, String what, Map<String, Object> details) {
        if (notesPath.isEmpty()) {
            return;
        }
        Map<String, Object> note = new HashMap<>(details);
        note.putAll(Map.of("bug", harm.bug().toString(), "replica", harm.replica(), "what", what));
        note.putAll(Map.of("path", harm.path(), "breaks", harm.breaks(), "subject", harm.subject()));
        note.put("unix_s", System.currentTimeMillis() / 1000.0);
        try {
            Files.writeString(Path.of(notesPath), JSON.writeValueAsString(note) + "\n", CREATE, APPEND);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }
}
