package gannet;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** What the operator has told us of the network: its cabling, and whose each host is. */
record Inventory(List<Long> switches, List<Cable> cables, Set<Place> trunkPorts, List<Host> hosts) {
    record Cable(Place oneEnd, Place otherEnd) {}

    record Host(String name, long mac, int ip, int tenant) {}

    static Inventory read(Path path) throws IOException {
        JsonNode file = new ObjectMapper().readTree(path.toFile());
        Inventory inventory =
                new Inventory(new ArrayList<>(), new ArrayList<>(), new HashSet<>(), new ArrayList<>());
        file.get("switches").forEach(dpid -> inventory.switches.add(dpid.asLong()));
        for (JsonNode link : file.get("links")) {
            Place oneEnd = new Place(link.get("a").asLong(), link.get("a_port").asInt());
            Place otherEnd = new Place(link.get("b").asLong(), link.get("b_port").asInt());
            inventory.cables.add(new Cable(oneEnd, otherEnd));
            inventory.trunkPorts.addAll(List.of(oneEnd, otherEnd));
        }
        Map<String, Integer> tenants = new HashMap<>();
        for (JsonNode host : file.get("hosts")) {
            String tenant = host.path("tenant").asText("default");
            tenants.putIfAbsent(tenant, tenants.size() + 1);
            long mac = Long.parseLong(host.get("mac").asText().replace(":", ""), 16);
            int ip = ByteBuffer.wrap(InetAddress.getByName(host.get("ip").asText()).getAddress()).getInt();
            inventory.hosts.add(new Host(host.get("name").asText(), mac, ip, tenants.get(tenant)));
        }
        return inventory;
    }

    Optional<Host> hostWithMac(long mac) {
        return hosts.stream().filter(host -> host.mac() == mac).findFirst();
    }

    Optional<Host> hostWithIp(int ip) {
        return hosts.stream().filter(host -> host.ip() == ip).findFirst();
    }
}
