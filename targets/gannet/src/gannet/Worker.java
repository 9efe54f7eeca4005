package gannet;

import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.zookeeper.KeeperException.SessionExpiredException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One thread with a queue of tasks. Each component has one, and only it touches that one's state. */
final class Worker {
    private static final Logger LOG = LoggerFactory.getLogger(Worker.class);

    interface Task {
        void run() throws Exception;
    }

    private final ScheduledExecutorService executor;

    Worker(String name) {
        executor = Executors.newSingleThreadScheduledExecutor(work -> new Thread(work, name));
    }

    void post(Task task) {
        executor.execute(() -> run(task));
    }

    void postAfter(Duration delay, Task task) {
        executor.schedule(() -> run(task), delay.toMillis(), TimeUnit.MILLISECONDS);
    }

    void repeat(Duration period, Task task) {
        long periodMs = period.toMillis();
        executor.scheduleWithFixedDelay(() -> run(task), periodMs, periodMs, TimeUnit.MILLISECONDS);
    }

    private static void run(Task task) {
        try {
            task.run();
        } catch (SessionExpiredException expired) {
            LOG.info("abandoned a task of a session that has expired");
        } catch (Throwable error) {
            giveUp(error);
        }
    }

    /** A replica whose state is in doubt exits, so that another takes its switches over. */
    static void giveUp(Throwable error) {
        LOG.error("giving up", error);
        Runtime.getRuntime().halt(1);
    }
}
