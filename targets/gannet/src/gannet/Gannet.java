package gannet;

import java.nio.file.Path;
import java.util.List;

/**
 * Starts one replica, and ties its threads together.
 *
 * <p>A link fails. The master of each end hears of it on its {@code switches} thread, and writes
 * that switch's live ports to ZooKeeper on its {@code mastership} thread. The leader's
 * {@code cache} thread reads them, and its {@code planner} thread writes new routes. Every
 * replica's cache reads those, and each replica programs the switches of which it is master.
 */
public final class Gannet {
    private static final int REPLICAS = 3;

    private Gannet() {}

    public static void main(String[] arguments) throws Exception {
        if (arguments.length != 4) {
            System.err.println("usage: Gannet REPLICA OPENFLOW_PORT ZOOKEEPER_ADDRESSES INVENTORY");
            System.exit(2);
        }
        Thread.setDefaultUncaughtExceptionHandler((thread, error) -> Worker.giveUp(error));
        int replica = Integer.parseInt(arguments[0]);
        int openflowPort = Integer.parseInt(arguments[1]);
        Inventory inventory = Inventory.read(Path.of(arguments[3]));
        Bugs bugs = new Bugs(replica);

        Store store = new Store(arguments[2], inventory);
        Planner planner = new Planner(store, inventory, bugs);
        Mastership mastership = new Mastership(dpid -> dpid % REPLICAS == replica, planner, bugs);
        Switches switches = new Switches(inventory, mastership, new HostTracker(store, inventory));
        Cache cache = new Cache(bugs, List.of(planner::networkChanged, switches::networkChanged));

        new OpenFlowServer(openflowPort, switches).start();
        store.keepSessions(List.of(cache, mastership));
    }
}
