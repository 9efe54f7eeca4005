package gannet;

import static java.util.stream.Collectors.joining;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * What the store said of the network at one moment. It never changes, so threads can share it.
 *
 * <pre>
 * ports/7     "1 2 4"          the live ports of switch 7, while it has a master
 * hosts/h5    "7:4"            where h5 was last seen
 * routes/h5   "1:5 3:1 7:4"    the port by which each switch sends frames towards h5
 * </pre>
 */
record Network(
        Map<Long, Set<Integer>> livePorts,
        Map<String, Sighting> sightings,
        Map<String, Map<Long, Integer>> routes) {

    record Node(String text, int version, long zxid) {}

    record Sighting(Place place, int version) {}

    static Network of(Map<String, Node> nodes) {
        Network network = new Network(new HashMap<>(), new HashMap<>(), new HashMap<>());
        nodes.forEach((path, node) -> {
            String name = Store.nameOf(path);
            if (path.startsWith(Store.PORTS)) {
                network.livePorts.put(Long.valueOf(name), parsePorts(node.text()));
            } else if (path.startsWith(Store.HOSTS)) {
                network.sightings.put(name, new Sighting(Place.parse(node.text()), node.version()));
            } else {
                network.routes.put(name, parseRoute(node.text()));
            }
        });
        return network;
    }

    /** A switch goes on forwarding while it has no master, so only a report takes a port down. */
    boolean isReportedDown(Place place) {
        Set<Integer> ports = livePorts.get(place.dpid());
        return ports != null && !ports.contains(place.port());
    }

    static String formatPorts(Set<Integer> ports) {
        return ports.stream().sorted().map(String::valueOf).collect(joining(" "));
    }

    static String formatRoute(Map<Long, Integer> route) {
        return route.keySet().stream()
                .sorted()
                .map(dpid -> new Place(dpid, route.get(dpid)).toString())
                .collect(joining(" "));
    }

    private static Set<Integer> parsePorts(String text) {
        return new TreeSet<>(words(text).stream().map(Integer::valueOf).toList());
    }

    private static Map<Long, Integer> parseRoute(String text) {
        Map<Long, Integer> route = new HashMap<>();
        words(text).stream().map(Place::parse).forEach(hop -> route.put(hop.dpid(), hop.port()));
        return route;
    }

    private static List<String> words(String text) {
        return text.isEmpty() ? List.of() : Arrays.asList(text.split(" "));
    }
}
