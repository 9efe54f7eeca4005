/* Epochs and returning stores (src/winnow/farm/launcher), for the model checker Spin.
 *
 * test_model.py checks it as it is, and again with each rule taken out (-DWITHOUT_...).
 *
 * A ledger is a set of writes, with one bit for each. Any step may be put off for any length of
 * time, which stands for every pause, partition and absence. NATS is taken to be a correct Raft
 * whose servers forget everything when they stop. There is no clock, so a revert says which sign it
 * leaves (-DUNNOTICED if it is too short to leave one). test_witnesses.py tests that part.
 *
 * Each store is one machine. test_addresses.py tests what keeps a replaced machine out.
 *
 * These must be defined, and bound a check. Crashes are not limited.
 *
 *   WRITES      at most 2
 *   BAD_DISKS   empty or old at a time
 *   TRIES       to start an epoch, of which WORDS may be an operator's
 *   REVERTS     of a store with its memory. It counts as one of two bad disks. A pause, which the
 *               store takes for a revert, counts as one of these too
 *   HANGS       of a launcher
 *   UNFIT       1 if stores may be left out of an epoch's start, for their disks
 *   MAJORITIES  1 if three running stores may start an epoch among themselves
 *
 * -DSTAYING_AMONG_THREE adds a rule that was turned down. See MAY_BE_SAVED below.
 *
 * Safety is the assertions and the last lines of this file. With -DPROGRESS, the faults end at
 * some moment, and all five stores must then come to run with one ledger, with no operator.
 */

mtype = { waiting, admitted, running, stuck,        /* what a store is doing */
          idle, fence, reserve, adopt, start };     /* the steps of epochs.start_epoch */

/* An epoch goes by the number of the try that started it. 0 is that of an empty disk. */
#define EPOCHS 8
byte decree[EPOCHS];
byte number[EPOCHS] = { 0, 1, 0, 0, 0, 0, 0, 0 };
byte history[EPOCHS] = { 1, 1, 0, 0, 0, 0, 0, 0 };  /* a bit for each ledger that a disk has held */
byte has_run = 2;                                   /* a bit for each epoch */

typedef Store {
    byte epoch = 1, ledger, reserved = 1;           /* on its disk */
    mtype state = running;
    byte has_log = true;        /* its NATS server holds what its ledger does, and not nothing */
    byte is_fenced;             /* for the try that is under way */
    byte takes_part, is_asked;  /* in that try, and for its current step */
    byte is_bad, is_reverted;   /* known only to us */
#ifdef STAYING_AMONG_THREE
    byte is_saved;              /* a snapshot of its memory was taken while only three ran */
    byte vouches;               /* it is one of the other two, and has heard nothing new since */
#endif
}
Store store[5];

byte fresh_epoch, fresh_ledger;             /* what the fresh write showed to an admitted store */
mtype step = idle;
byte try = 1, best_epoch, best_ledger;
bool is_word, is_risky;
byte running_in;                            /* the epoch, if three that run in it start this one */

byte acknowledged, set_aside;               /* sets of writes */
byte writes, reverts, words, hangs;
bool is_calm;
#ifdef STAYING_AMONG_THREE
byte saved_epoch, saved_ledger;
#define HEARS_NEWS(it) it.vouches = false;
#else
#define HEARS_NEWS(it)
#endif
byte one, two, i;

#define me store[_pid]
#define COUNT(p) (p(0) + p(1) + p(2) + p(3) + p(4))
#define CHOOSE(x, p) \
    if :: p(0) -> x = 0 :: p(1) -> x = 1 :: p(2) -> x = 2 :: p(3) -> x = 3 :: p(4) -> x = 4 fi
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define LACKS(ledger, writes) (((writes) & ~(ledger)) != 0)
#define VERSION(ledger) (((ledger) & 1) + ((ledger) >> 1))
/* Of two epochs with one number, the token decides. Here the older wins, which is the worse. */
#define RANK(epoch) (64 * decree[epoch] + 8 * number[epoch] + 7 - (epoch))

/* The stores are alike, so states that differ only in their order are checked once. */
c_code {
    int by_content(const void *a, const void *b) { return memcmp(a, b, sizeof(struct Store)); }
}
inline done() {
    one = 0; two = 0; i = 0;
    c_code { qsort(now.store, 5, sizeof(struct Store), by_content); }
}

inline stop(it) {
    if
    :: it.state == admitted -> fresh_epoch = 0; fresh_ledger = 0
    :: else
    fi;
    HEARS_NEWS(it)
    it.state = waiting; it.has_log = false; it.is_reverted = false
}

/* Copy.take, and Copy.apply */
inline take(it, new_epoch, new_ledger) {
#ifndef UNNOTICED
    assert(!LACKS(new_ledger, it.ledger & acknowledged));
#endif
#ifndef WITHOUT_SETTING_ASIDE
    set_aside = set_aside | (it.ledger & ~new_ledger & acknowledged);
#endif
    HEARS_NEWS(it)
    it.epoch = new_epoch; it.ledger = new_ledger; it.reserved = MAX(it.reserved, new_epoch);
    history[new_epoch] = history[new_epoch] | 1 << new_ledger
}

/* ---- A running epoch: replica.py and witnesses.py ---- */

/* All that a store may see of its revert: that its clock has a gap, or that the only peers whom it
 * meets are strangers. A peer's clock that has leapt is one more such sign.
 * With all the rules, these come to the same. */
#define STOOD_STILL 1
#define AMONG_STRANGERS 2
#ifdef WITHOUT_DOUBTING_STRANGERS
#define SIGN AMONG_STRANGERS
#else
#define SIGN STOOD_STILL
#endif

#if defined(UNNOTICED) || defined(WITHOUT_WITNESSES)
#define FINDS_OUT(s) false
#elif defined(WITHOUT_LEAVING_AFTER_A_STANDSTILL)
#define FINDS_OUT(s) (store[s].is_reverted && store[s].is_reverted != STOOD_STILL)
#elif defined(WITHOUT_DOUBTING_STRANGERS)
#define FINDS_OUT(s) (store[s].is_reverted && store[s].is_reverted != AMONG_STRANGERS)
#else
#define FINDS_OUT(s) store[s].is_reverted
#endif
#define VOTES(s) (store[s].state == running && store[s].epoch == me.epoch)
#define LOG(s) (store[s].has_log -> 1 + store[s].ledger : 0)
#define CAN_FOLLOW(s) (VOTES(s) && s != _pid && LOG(s) <= LOG(_pid))
#define CAN_FOLLOW_TOO(s) (CAN_FOLLOW(s) && s != one)
#define IS_BEHIND(s) (VOTES(s) && LOG(s) < LOG(_pid))
#define CAN_LEAD (VOTES(_pid) && me.has_log && COUNT(CAN_FOLLOW) >= 2)
#define AGREES(s) (VOTES(s) && !FINDS_OUT(s) && LOG(s) == LOG(_pid))
#define CAN_COMMIT (AGREES(_pid) && me.has_log && COUNT(AGREES) >= 3)

/* Its server has the latest entry. The store applies that, or crashes first. */
inline follow(it) {
    if
    :: take(it, me.epoch, me.ledger); it.has_log = true
    :: !is_calm -> stop(it)
    fi
}

/* Raft: this server leads two others whose logs are no later than its own. */
inline order(write) {
    CHOOSE(two, CAN_FOLLOW_TOO);
    if
    :: FINDS_OUT(_pid) || FINDS_OUT(one) || FINDS_OUT(two) ->
        /* NATS cannot be kept from voting. Those that it has misled apply nothing, and leave. */
#ifdef WITHOUT_THE_LAST_WORD
        take(me, me.epoch, (me.ledger | write));
#endif
        stop(me); stop(store[one]); stop(store[two])
    :: else ->
        take(me, me.epoch, (me.ledger | write)); follow(store[one]); follow(store[two])
    fi
}

/* ---- Returning to it: voter.py ---- */

#ifdef WITHOUT_THE_FRESH_WRITE
#define CAN_ADMIT VOTES(_pid)
#else
#define CAN_ADMIT CAN_COMMIT
#endif
#ifdef WITHOUT_THE_LEAST_VERSION
#define LEAST_VERSION 0
#else
#define LEAST_VERSION VERSION(fresh_ledger)
#endif
/* A fenced store is patient for a while, which is long enough once the faults have ended. */
#define CAN_RETURN(s) (store[s].state == waiting && RANK(store[s].epoch) <= RANK(me.epoch) && \
                       !(is_calm && store[s].is_fenced))
#define IS_ADMITTED(s) (store[s].state == admitted)
#define IS_SOURCE(s) (store[s].state == running && store[s].epoch == fresh_epoch && \
                      VERSION(store[s].ledger) >= LEAST_VERSION)
#define IS_LEFT_BEHIND(s) (store[s].state == running && RANK(store[s].epoch) < RANK(me.epoch))

inline come_back(it, source) {
    take(it, source.epoch, source.ledger); stop(it); it.state = running; it.is_bad = false
}

/* ---- Starting a new one: epochs.py ---- */

#define IS_ASKED(s) store[s].is_asked
#define HAS_THE_BEST(s) (store[s].takes_part && store[s].ledger == best_ledger)
#define IS_ASKED_TO(it) (step == it && me.is_asked && me.state != stuck)
#ifdef WITHOUT_THE_TOKEN
#define IS_FENCED true
#else
#define IS_FENCED me.is_fenced
#endif

#ifdef WITHOUT_STILL_RUNNING
#define MAY_BE_FENCED true
#else
#define MAY_BE_FENCED \
    (running_in == 0 || (me.state == running && me.epoch == running_in && !FINDS_OUT(_pid)))
#endif
#define TAKES_PART(s) store[s].takes_part
#ifdef WITHOUT_ASKING_THE_UNFIT
#define MAY_BE_LEFT_OUT true
#else
#define MAY_BE_LEFT_OUT IS_FENCED
#endif

inline give_up() {
    d_step {
        if :: step == fence -> decree[try] = 0; number[try] = 0 :: else fi;
        step = idle; best_epoch = 0; best_ledger = 0; is_word = false; is_risky = false;
        running_in = 0;
        for (i : 0 .. 4) {
            store[i].takes_part = false; store[i].is_asked = false; store[i].is_fenced = false
        }
        skip
    }
}

/* ---- Faults ---- */

#define IS_BAD(s) store[s].is_bad
#define MAY_GO_BAD(limit) (!is_calm && COUNT(IS_BAD) - me.is_bad < limit)
#define WAS_HELD(epoch) (history[epoch] != 0)
#define WAS_HELD_THEN(ledger) (history[one] >> ledger & 1)

/* To any ledger that any disk has ever held. */
inline go_back() {
    CHOOSE(one, WAS_HELD); CHOOSE(two, WAS_HELD_THEN);
    me.epoch = one; me.reserved = one; me.ledger = two
}

/* The rule that was turned down: while only three run, one that has stood still stays, if the other
 * two have not restarted, and have heard nothing of it or of the absent two that it does not know. */
#define IS_WAITING(s) (store[s].state == waiting)
#define VOUCHES(s) store[s].vouches
#define MAY_BE_SAVED (CAN_COMMIT && step == idle && COUNT(IS_WAITING) == 2 && saved_epoch == 0)

active [5] proctype a_store() {
    do
    :: atomic { CAN_LEAD && !is_calm && writes < WRITES ->
        CHOOSE(one, CAN_FOLLOW); order(1 << writes); writes++; done() }
    :: atomic { CAN_LEAD && COUNT(IS_BEHIND) > 0 -> CHOOSE(one, IS_BEHIND); order(0); done() }
    /* A client gets an answer, which must not lack anything that an earlier one had. */
    :: atomic { CAN_COMMIT && LACKS(acknowledged, me.ledger) ->
        acknowledged = acknowledged | me.ledger }
#ifndef UNNOTICED
    :: atomic { CAN_COMMIT && LACKS(me.ledger, acknowledged) -> assert(false) }
#endif

    /* Three others commit a fresh write for a store that waits. It takes a copy, now or later. */
    :: atomic { CAN_ADMIT && COUNT(CAN_RETURN) > 0 ->
        CHOOSE(one, CAN_RETURN); store[one].is_fenced = false;
#ifdef STAYING_AMONG_THREE
        /* Any three of one epoch that commit include one of the two, if they are still in it. */
        for (i : 0 .. 4) { store[i].vouches = store[i].vouches && store[i].epoch != me.epoch }
#endif
        if
        :: come_back(store[one], me)
        :: COUNT(IS_ADMITTED) == 0 && !is_calm ->
            store[one].state = admitted; fresh_epoch = me.epoch; fresh_ledger = me.ledger
        fi;
        done() }
    :: atomic { me.state == admitted && COUNT(IS_SOURCE) > 0 ->
        CHOOSE(one, IS_SOURCE); come_back(me, store[one]); done() }
    :: atomic { me.state == admitted && COUNT(IS_SOURCE) == 0 -> stop(me); done() }

    /* The reasons to leave: run.py, witnesses.py and watchdog.py. */
#ifndef WITHOUT_LEAVING_AN_OLD_EPOCH
    :: atomic { CAN_COMMIT && COUNT(IS_LEFT_BEHIND) > 0 ->
        CHOOSE(one, IS_LEFT_BEHIND); stop(store[one]); done() }
#endif
    :: atomic { FINDS_OUT(_pid) -> stop(me); done() }
#ifndef WITHOUT_THE_WATCHDOG
    :: atomic { me.state == stuck -> stop(me); done() }
#endif

    /* The four steps of a new epoch. An old disk differs from an empty one only at a fence. */
    :: atomic { IS_ASKED_TO(fence) && MAY_BE_FENCED && (is_word || !is_calm || !CAN_COMMIT) ->
        if
        :: me.is_bad && me.epoch == 0 -> go_back()
        :: else
        fi;
#ifndef WITHOUT_STOPPING_AT_THE_FENCE
        stop(me);
#endif
        me.is_fenced = true; me.is_asked = false;
        decree[try] = MAX(decree[try], MAX(decree[me.epoch], decree[me.reserved]));
        number[try] = MAX(number[try], MAX(number[me.epoch], number[me.reserved]) + 1);
        if
        :: 4 * RANK(me.epoch) + VERSION(me.ledger) >= 4 * RANK(best_epoch) + VERSION(best_ledger) ->
            best_epoch = me.epoch; best_ledger = me.ledger
        :: else
        fi;
        is_risky = is_risky || (is_word && me.is_bad); done() }
    :: atomic { IS_ASKED_TO(reserve) && IS_FENCED ->
#ifndef WITHOUT_RESERVING
        me.reserved = try;
#endif
        me.is_asked = false; done() }
    :: atomic { IS_ASKED_TO(adopt) && IS_FENCED && COUNT(HAS_THE_BEST) > 0 ->
        stop(me); take(me, try, best_ledger); me.is_asked = false; done() }
    :: atomic { IS_ASKED_TO(start) && IS_FENCED ->
        me.state = running; me.has_log = true; me.is_bad = false; has_run = has_run | 1 << try;
        me.is_fenced = false; me.is_asked = false; done() }
    /* A store whose disk is full says so, but only if it is still fenced. */
    :: atomic { UNFIT && !is_calm && (IS_ASKED_TO(reserve) || IS_ASKED_TO(adopt)) &&
                MAY_BE_LEFT_OUT && COUNT(TAKES_PART) > 3 ->
        me.takes_part = false; me.is_asked = false; done() }
    /* A store that refuses a step, or has forgotten that it was asked, ends the try. */
    :: atomic { IS_ASKED_TO(fence) && !is_word && CAN_COMMIT -> give_up(); done() }
    :: atomic { IS_ASKED_TO(fence) && !MAY_BE_FENCED -> give_up(); done() }
    :: atomic { IS_ASKED_TO(adopt) && COUNT(HAS_THE_BEST) == 0 -> give_up(); done() }
#ifndef WITHOUT_GIVING_UP
    :: atomic { me.is_asked && step != fence && !me.is_fenced -> give_up(); done() }
#endif

    /* The faults: a crash, a pause, a hang, a bad disk and a revert. */
    :: atomic { !is_calm -> stop(me); me.is_fenced = false; done() }
    :: atomic { !is_calm && reverts < REVERTS && me.state == running ->
        reverts++; me.is_reverted = STOOD_STILL; done() }
    :: atomic { !is_calm && hangs < HANGS && me.state == running ->
        hangs++; stop(me); me.state = stuck; done() }
    :: atomic { MAY_GO_BAD(BAD_DISKS) ->
        stop(me); me.is_fenced = false; me.is_bad = true;
        me.epoch = 0; me.reserved = 0; me.ledger = 0; done() }
    :: atomic { MAY_GO_BAD(2) && reverts < REVERTS ->
        stop(me); me.is_fenced = false; me.is_bad = true; reverts++; go_back();
        if
        :: has_run >> me.epoch & 1 -> me.state = running; me.has_log = true; me.is_reverted = SIGN
        :: else
        fi;
        done() }
#ifdef STAYING_AMONG_THREE
    :: atomic { MAY_BE_SAVED ->
        for (i : 0 .. 4) { store[i].vouches = VOTES(i) && i != _pid }
        me.is_saved = true; saved_epoch = me.epoch; saved_ledger = me.ledger; done() }
    :: atomic { me.is_saved && COUNT(VOUCHES) == 2 && MAY_GO_BAD(2) ->
        stop(me); me.is_fenced = false; me.is_bad = true; me.is_saved = false;
        me.epoch = saved_epoch; me.reserved = saved_epoch; me.ledger = saved_ledger;
        me.state = running; me.has_log = true; done() }
#endif
    od
}

#define RUNS_WITH(it, s) (store[s].state == running && store[s].epoch == store[it].epoch)
#define HAS_A_QUORUM(it) \
    (RUNS_WITH(it, 0) + RUNS_WITH(it, 1) + RUNS_WITH(it, 2) + RUNS_WITH(it, 3) + RUNS_WITH(it, 4) > 2)
#define RUNS(s) (store[s].state == running && !FINDS_OUT(s))
#define IS_LEVEL(s) (RUNS(s) && RUNS_WITH(one, s) && store[s].ledger == store[one].ledger)

inline begin(may_leave_two_out) {
    try++; assert(try < EPOCHS); step = fence;
    for (i : 0 .. 4) { store[i].takes_part = true }
    if
    :: may_leave_two_out ->
        CHOOSE(one, TAKES_PART); CHOOSE(two, TAKES_PART);
        store[one].takes_part = false; store[two].takes_part = false
    :: true
    fi;
    for (i : 0 .. 4) { store[i].is_asked = store[i].takes_part }
}

/* Voter._keep_convening on the first store, or the operator's command. Either may crash. */
active proctype convener() {
    do
    :: atomic { step == idle && (is_calm -> COUNT(HAS_A_QUORUM) == 0 : try <= TRIES) ->
#ifdef WITHOUT_ALL_FIVE
        begin(true);
#else
        begin(false);
#endif
        done() }
    :: atomic { step == idle && !is_calm && try <= TRIES && words < WORDS ->
        words++; is_word = true; begin(true); decree[try] = try; done() }
    :: atomic { MAJORITIES && step == idle && !is_calm && try <= TRIES && COUNT(RUNS) > 2 ->
        CHOOSE(one, RUNS);
        if
        :: COUNT(IS_LEVEL) > 2 ->
            running_in = store[one].epoch; try++; step = fence;
            for (i : 0 .. 4) { store[i].takes_part = IS_LEVEL(i) }
            do
            :: COUNT(TAKES_PART) > 3 -> CHOOSE(two, TAKES_PART); store[two].takes_part = false
            :: break
            od;
            for (i : 0 .. 4) { store[i].is_asked = store[i].takes_part }
        :: else
        fi;
        done() }
    :: atomic { step != idle && COUNT(IS_ASKED) == 0 ->
        if
        :: step == fence -> best_epoch = 0; step = reserve
        :: step == reserve ->
            /* A word that rests on a bad disk gives up whatever only the absent stores hold. */
            acknowledged = (is_risky -> acknowledged & best_ledger : acknowledged); step = adopt
        :: step == adopt -> step = start
        :: step == start -> give_up()
        fi;
        for (i : 0 .. 4) { store[i].is_asked = store[i].takes_part }
        done() }
    :: atomic { step != idle && !is_calm -> give_up(); done() }
#ifdef PROGRESS
    :: atomic { !is_calm -> is_calm = true }
#endif
    od
}

#define IS_WHOLE(s) (RUNS_WITH(0, s) && store[s].has_log && store[s].ledger == store[0].ledger)
#define ON_A_DISK \
    (store[0].ledger | store[1].ledger | store[2].ledger | store[3].ledger | store[4].ledger)

#ifdef PROGRESS
ltl the_farm_becomes_whole { [] (is_calm -> <> (COUNT(IS_WHOLE) == 5)) }
#else
ltl no_write_is_destroyed { [] ((acknowledged & ~(ON_A_DISK | set_aside)) == 0) }
#endif
