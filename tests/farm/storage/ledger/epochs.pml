/* The ledger's protocol (src/winnow/farm/storage/ledger), for the model checker Spin.
 *
 * test_model.py checks it as it is, and again with each rule taken out (-DWITHOUT_...).
 *
 * A ledger is a set of writes, with one bit for each. Any step may be put off for any length of
 * time, which stands for every pause, partition and absence. The leader is left out: any write may
 * be proposed, and once a store has been reverted, so may a rival for the same place in the ledger.
 * There is no clock, so a long revert says which sign it leaves. test_witnesses.py tests the signs.
 *
 * These must be defined, and bound a check.
 *
 *   VOTERS      5 or 6
 *   WRITES      at most 2
 *   CRASHES     of any number of stores at once. Without this one, they are not limited
 *   LATE_CRASHES 1 for any number of crashes more, at a fraction of the states, in a check of safety.
 *               A crashed store does no more than a slow one until it returns, and at a fence it
 *               counts for no more. So each crash is put off until the moment of the store's return
 *   BAD_DISKS   empty or old at a time
 *   ONLY_EMPTY  1 if no bad disk is old, so that each shows what it is
 *   REVERTS     of a store with its memory, by any length of time, which nobody notices
 *   SHORT_REVERTS to a snapshot of under 5 s ago, which nobody notices.
 *               Only these checks have left_out.py, for one write. The others let any four stores
 *               acknowledge a write, which allows all that the real stores do, and more
 *   LONG_REVERTS which their stores notice before anyone counts on them. Each is a bad disk too
 *   TRIES       to start an epoch, of which WORDS may be an operator's (`--go-on`)
 *   HANGS       of a launcher
 *   UNFIT       1 if stores may be left out of an epoch's start, for their disks
 *   LATE_FAULTS 1 if no disk goes bad, and no short revert or try comes, until a write is acknowledged
 *   SLOW_RETURNS 1 if anything may happen between a store's fresh write and its catching up
 *   SLOW_FENCES 1 if a store may answer a fence, and vote again before the others answer it
 *   UPGRADE     1 if a majority acknowledges the writes of the first epoch, as in earlier releases
 *   GROWTH      1 if a sixth voter is added
 *   REPLACEMENT how many voters are replaced, at most 2. Their old machines run on, with any disks,
 *               and a new machine's disk counts as bad until it has caught up
 *   MOVES       1 if each of those is a move: the new machine brings any copy of the old one's disk
 *   QUICK_TRIES 1 to keep three tries within reach. Each but the last is made with the next list.
 *               None fails, and disks go bad only just before the last, by going back to the
 *               first epoch. The check ends at that try, and each must take its copy from the last
 *               epoch that ran
 *
 * Safety is the assertions and the last lines of this file. With -DPROGRESS, the faults end at some
 * moment, with LOST stores gone for good, and the others must then come to run with one ledger.
 */

mtype = { waiting, admitted, running, stuck, gone,  /* what a store is doing */
          idle, fence, reserve, adopt, start };     /* the steps of epochs.start_epoch */

/* List 0 has the first members, and the growth or each replacement makes the next list. */
#define MACHINES (VOTERS + GROWTH + REPLACEMENT)
#define VOTERS_IN(list) (VOTERS + GROWTH * (list))
#define MAJORITY_OF(list) (VOTERS_IN(list) / 2 + 1)
#ifdef WITHOUT_THE_FOURTH_OF_FIVE
#define QUORUM_OF(list) MAJORITY_OF(list)
#else
#define QUORUM_OF(list) 4
#endif
#define IS_LISTED(s, list) (store[s].lists >> (list) & 1)
#define LISTS_BEFORE(list) ((1 << (list)) - 1)
#define LISTS_FROM(list) (7 - LISTS_BEFORE(list))
#define IS_REPLACED(it) (it.lists < LISTS_FROM(2))

/* An epoch goes by the number of the try that started it. 0 is that of an empty disk. */
#define EPOCHS 8
byte decree[EPOCHS], list_of[EPOCHS];
byte number[EPOCHS] = { 0, 1, 0, 0, 0, 0, 0, 0 };
byte decided[EPOCHS] = { 1, 1, 0, 0, 0, 0, 0, 0 };  /* a bit for each ledger that a disk may hold */
byte has_run = 2;                                   /* a bit for each epoch */

#define LATELY 1
#define SETTLED 2

typedef Store {
    byte lists = 7;                                 /* a bit for each list that names this machine */
    byte epoch = 1, ledger, reserved = 1, list;     /* on its disk */
    mtype state = running;
    byte is_sure = true;        /* it has not restarted or stood still since it last caught up */
    byte holds;                 /* a proposed write, in memory */
    byte has_confirmed;         /* the first write, before it was reverted */
    byte is_fenced;             /* for the try that is under way */
    byte takes_part;            /* in that try: it has answered the fence */
    byte is_bad;                /* known only to us */
#if SHORT_REVERTS
    byte is_of_the_pair;        /* which may be left out. By symmetry, one pair stands for all */
    byte may_revert;            /* The others count as settled and warn nobody, which is worse */
    byte knows;                 /* that this pair is left out: LATELY, or SETTLED after 5 s */
    byte knew;                  /* that, at each moment of the last 5 s at which it lacked the write */
#endif
}
Store store[MACHINES];

byte fresh_epoch, fresh_ledger;             /* what the fresh write showed to an admitted store */
mtype step = idle;
byte try = 1, best_epoch, best_ledger;
byte known_list;                            /* to whoever makes the try. It may not be admitted */
byte in_doubt, sound, unheard, blank;       /* how many stores were so at the fence */
bool is_risky, is_admitting, is_sixth_in_doubt;

byte acknowledged, set_aside;               /* sets of writes */
byte first_epoch;                           /* in which the first write was decided */
byte confirmations;                         /* of the first write, however long ago */
#if SHORT_REVERTS
byte vouchers;                              /* those of them that could do without the pair */
#endif
byte crashes, writes, reverts, words, hangs;
bool is_calm;
byte one, two, i;

#define me store[_pid]
#if MACHINES > 5
#define SIXTH(p) p(5)
#else
#define SIXTH(p) false
#endif
#if MACHINES > 6
#define SEVENTH(p) p(6)
#else
#define SEVENTH(p) false
#endif
#if MACHINES > 7
#define EIGHTH(p) p(7)
#else
#define EIGHTH(p) false
#endif
#define COUNT(p) (p(0) + p(1) + p(2) + p(3) + p(4) + SIXTH(p) + SEVENTH(p) + EIGHTH(p))
#define CHOOSE(x, p) if :: p(0) -> x = 0 :: p(1) -> x = 1 :: p(2) -> x = 2 :: p(3) -> x = 3 \
                        :: p(4) -> x = 4 :: SIXTH(p) -> x = 5 :: SEVENTH(p) -> x = 6 \
                        :: EIGHTH(p) -> x = 7 fi
#define EACH for (i : 0 .. MACHINES - 1)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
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
    c_code { qsort(now.store, sizeof now.store / sizeof *now.store, sizeof *now.store, by_content); }
}

inline stop(it) {
    if
    :: it.state == admitted -> fresh_epoch = 0; fresh_ledger = 0
    :: else
    fi;
    it.state = waiting; it.holds = false
}

inline crash(it) {
#if SHORT_REVERTS
    it.knows = 0;
#endif
    stop(it); it.is_fenced = false; it.is_sure = false
}

/* Copy.take, and Copy.apply */
inline take(it, new_epoch, new_ledger) {
#ifndef ONLY_SETTING_ASIDE
    assert(!LACKS(new_ledger, it.ledger & acknowledged));
#endif
#ifndef WITHOUT_SETTING_ASIDE
    set_aside = set_aside | (it.ledger & ~new_ledger & acknowledged);
#endif
    it.epoch = new_epoch; it.ledger = new_ledger; it.reserved = MAX(it.reserved, new_epoch);
    decided[new_epoch] = decided[new_epoch] | 1 << new_ledger
}

inline begin_to_vote(it) {
    stop(it); it.state = running; it.is_sure = true; it.is_bad = false; it.is_fenced = false;
#if SHORT_REVERTS
    it.knew = it.knew && (it.knows || it.ledger);
#endif
    it.list = MAX(it.list, list_of[it.epoch])
}

/* ---- A running epoch: leader.py and follower.py ---- */

#define QUORUM (UPGRADE && me.epoch == 1 -> MAJORITY_OF(0) : QUORUM_OF(list_of[me.epoch]))
#define IS_LEVEL(s) (store[s].state == running && store[s].epoch == me.epoch && \
                     store[s].ledger == me.ledger && !store[s].holds)
/* Without reverts the leader knows what is decided, so it does not matter who holds that. */
#define MAY_PROPOSE (IS_LEVEL(_pid) && (reverts > 0 || decided[me.epoch] >> me.ledger == 1))
#define CAN_COMMIT (MAY_PROPOSE && COUNT(IS_LEVEL) >= QUORUM)
#define COMES_NEXT(next) ((decided[me.epoch] >> (next) & 1) && !LACKS(next, me.ledger) && \
                          VERSION(next) == VERSION(me.ledger) + 1)
#ifdef WITHOUT_HOLDING
#define HOLDERS 1
#else
#define HOLDERS QUORUM
#endif

/* left_out.py: a write needs all voters but one, or four that have long known of the other two. */
#ifdef WITHOUT_SETTLING
#define VOUCHES(s) (store[s].may_revert -> store[s].knows > 0 : !store[s].is_of_the_pair)
#else
#define VOUCHES(s) (store[s].may_revert -> store[s].knows == SETTLED : !store[s].is_of_the_pair)
#endif
#define IS_LEVEL_AND_VOUCHES(s) (IS_LEVEL(s) && VOUCHES(s))
#if SHORT_REVERTS && !defined(WITHOUT_THE_FIFTH)
#define ARE_ENOUGH(all, vouching) ((all) >= VOTERS - 1 || (vouching) >= QUORUM)
#else
#define ARE_ENOUGH(all, vouching) ((all) >= QUORUM)
#endif
/* A batch that names the pair, or does not, is one that a quorum holds at this store's place. */
#ifdef WITHOUT_NAMING_IN_BATCHES
#define MAY_LEARN (me.state == running)
#else
#define MAY_LEARN CAN_COMMIT
#endif

inline stop_counting() {
#if SHORT_REVERTS
    vouchers = 0;
#endif
    confirmations = 0; first_epoch = 0
}

/* ---- Returning to it: voter.py ---- */

#ifdef WITHOUT_THE_FRESH_WRITE
#define CAN_ADMIT (me.state == running)
#else
#define CAN_ADMIT CAN_COMMIT
#endif
#ifdef WITHOUT_THE_LEAST_VERSION
#define LEAST_VERSION 0
#else
#define LEAST_VERSION VERSION(fresh_ledger)
#endif
#ifdef WITHOUT_IDENTITIES
#define IS_A_MEMBER(s) true
#else
#define IS_A_MEMBER(s) IS_LISTED(s, list_of[me.epoch])
#endif
/* A fenced store is patient for a while, which is long enough once the faults have ended. */
#define MAY_WAIT(s) (store[s].state == waiting || LATE_CRASHES && store[s].state == running)
#define CAN_RETURN(s) (MAY_WAIT(s) && RANK(store[s].epoch) <= RANK(me.epoch) && \
                       IS_A_MEMBER(s) && !(is_calm && store[s].is_fenced))
#define IS_ADMITTED(s) (store[s].state == admitted)
#define IS_SOURCE(s) (store[s].is_sure && store[s].epoch == fresh_epoch && \
                      VERSION(store[s].ledger) >= LEAST_VERSION)
#define IS_LEFT_BEHIND(s) (store[s].state == running && RANK(store[s].epoch) < RANK(me.epoch))

/* ---- Starting a new one: quorum.py and epochs.py ---- */

/* The one rule: no majority can be made of absent stores and of those whose disks may be bad. */
#ifdef WITHOUT_DOUBT
#define SUSPECTS(doubted) 0
#else
#define SUSPECTS(doubted) MIN(2, doubted)
#endif
#ifdef WITHOUT_PROOF_FOR_A_MAJORITY
#define HELD_BY(list) QUORUM_OF(list)
#else
#define HELD_BY(list) MAJORITY_OF(list)
#endif
/* Two voters that have a ledger must be among any four that acknowledged a write. */
#ifdef WITHOUT_COUNTING_THE_EMPTY_AS_ABSENT
#define FEW_ARE_MISSING true
#else
#define FEW_ARE_MISSING (VOTERS_IN(known_list) - COUNT(TAKES_PART) + blank <= 2)
#endif
/* Four wait if a sure one has left out two of the others, and the fourth is in doubt. */
#define IS_A_PARTNER(s) (TAKES_PART(s) && !store[s].is_of_the_pair)
#define IS_A_SURE_PARTNER(s) (IS_A_PARTNER(s) && store[s].is_sure)
#define WARNS(s) (IS_A_SURE_PARTNER(s) && store[s].knows)
#if SHORT_REVERTS && !defined(WITHOUT_DISCOUNTING_THE_LEFT_OUT)
#define ONE_VOUCHES_ALONE (COUNT(WARNS) && COUNT(IS_A_SURE_PARTNER) == 1 && COUNT(IS_A_PARTNER) < 3)
#else
#define ONE_VOUCHES_ALONE false
#endif
#define SUFFICE(list, heard, doubted) (VOTERS_IN(list) - (heard) + SUSPECTS(doubted) < HELD_BY(list))

#define TAKES_PART(s) store[s].takes_part
#define TAKES_PART_OF_OLD(s) (store[s].takes_part && IS_LISTED(s, 0))
#define HAS_THE_BEST(s) (store[s].takes_part && store[s].ledger == best_ledger)
#ifdef WITHOUT_THE_TOKEN
#define IS_FENCED(s) true
#else
#define IS_FENCED(s) store[s].is_fenced
#endif
#ifdef WITHOUT_ASKING_THE_UNFIT
#define MAY_BE_LEFT_OUT(s) true
#else
#define MAY_BE_LEFT_OUT(s) IS_FENCED(s)
#endif
#ifdef WITHOUT_THE_RECORD_OF_MEMBERS
#define KNOWS_BETTER(s) false
#else
#define KNOWS_BETTER(s) (store[s].list > known_list)
#endif
/* If the best copy is from an epoch of five voters, the rule must hold for those five too. */
#if GROWTH && !defined(WITHOUT_THE_OLD_QUORUM)
#define SUFFICE_FOR_THE_BEST \
    (list_of[best_epoch] || SUFFICE(0, COUNT(TAKES_PART_OF_OLD), in_doubt - is_sixth_in_doubt))
#else
#define SUFFICE_FOR_THE_BEST true
#endif
/* A new list must be saved by a majority of the former voters, and of those with no old machine. */
#define TAKES_PART_OF_FORMER(s) (store[s].takes_part && IS_LISTED(s, list_of[best_epoch]))
#ifdef WITHOUT_COUNTING_OLD_MACHINES
#define OUTNUMBER_THE_OLD true
#else
#define OUTNUMBER_THE_OLD (GROWTH || COUNT(TAKES_PART_OF_OLD) >= MAJORITY_OF(0))
#endif
#define ADMIT_THE_LIST \
    ((is_word || COUNT(TAKES_PART_OF_FORMER) >= MAJORITY_OF(0)) && OUTNUMBER_THE_OLD)
#define ARE_FORMER_VOTERS (COUNT(TAKES_PART_OF_FORMER) == COUNT(TAKES_PART))

inline forget_the_answers() {
    best_epoch = 0; in_doubt = 0; sound = 0; unheard = 0; blank = 0; is_sixth_in_doubt = false
}

inline give_up() {
    d_step {
        if :: step == fence -> decree[try] = 0; number[try] = 0; list_of[try] = 0 :: else fi;
        step = idle; known_list = 0; best_ledger = 0; is_risky = false; is_admitting = false;
        forget_the_answers();
        EACH { store[i].takes_part = false; store[i].is_fenced = false }
        skip
    }
}

/* ---- Faults ---- */

#define HAS_MEMORY(s) (store[s].is_sure || store[s].is_fenced || IS_ADMITTED(s))
#define HAS_MEMORY_TOO(s) (HAS_MEMORY(s) && (s) > _pid && (s) > one)
#define IS_BAD(s) store[s].is_bad
#define WAS_HELD(epoch) (decided[epoch] != 0 && (epoch == 0 || IS_LISTED(i, list_of[epoch]) || \
                         MOVES && store[i].lists > 1 << list_of[epoch]))
#define WAS_HELD_THEN(ledger) (decided[one] >> (ledger) & 1)

#define HAS_REVERTS (REVERTS || SHORT_REVERTS || LONG_REVERTS)
#define MAY_FAIL (!LATE_FAULTS || acknowledged)
#define MAY_GO_BAD(s) (IS_REPLACED(store[s]) || COUNT(IS_BAD) - store[s].is_bad < BAD_DISKS)

inline empty_the_disk(it) {
    crash(it); it.is_bad = !IS_REPLACED(it);
    it.epoch = 0; it.reserved = 0; it.ledger = 0; it.list = 0
}

/* witnesses.py. After a long revert, a store may have just one of these signs. Its clock has a gap,
 * or an acquaintance's clock has leapt, or it meets only strangers, and must wait for three peers. */
#ifdef WITHOUT_WITNESSES
#define NOTICES_A_LEAP false
#else
#define NOTICES_A_LEAP true
#endif
#ifdef WITHOUT_LEAVING_AFTER_A_STANDSTILL
#define NOTICES_A_STANDSTILL false
#else
#define NOTICES_A_STANDSTILL true
#endif
#ifdef WITHOUT_DOUBTING_STRANGERS
#define NOTICES_AMONG_STRANGERS false
#else
#define NOTICES_AMONG_STRANGERS true
#endif

/* Takes store i back to any ledger that any disk has ever held. */
inline go_back() {
    CHOOSE(one, WAS_HELD); CHOOSE(two, WAS_HELD_THEN);
    store[i].epoch = one; store[i].reserved = one; store[i].ledger = two;
    store[i].list = list_of[one]
}

bool is_set_up, are_disks_failing;

active [MACHINES] proctype a_store() provided (!QUICK_TRIES || step == idle && !are_disks_failing) {
    is_set_up;
    do
    /* A write is decided once a quorum holds it. Each store then applies it, and confirms that. */
    :: atomic { !is_calm && writes < WRITES && MAY_PROPOSE && COUNT(IS_LEVEL) >= HOLDERS ->
        two = COUNT(IS_LEVEL) - HOLDERS;
        EACH {
            if
            :: HAS_REVERTS && IS_LEVEL(i) && one < HOLDERS ->
                store[i].holds = true; one++
            :: HAS_REVERTS && IS_LEVEL(i) && two > 0 -> two--
            :: else
            fi
        }
        first_epoch = (writes -> first_epoch : me.epoch);
        decided[me.epoch] = decided[me.epoch] | 1 << (me.ledger | 1 << writes); writes++; done() }
    :: atomic { me.state == running && COUNT(COMES_NEXT) > 0 ->
        CHOOSE(one, COMES_NEXT);
        two = first_epoch && (one & ~me.ledger & 1) && !me.has_confirmed;
        confirmations = confirmations + two;
#if SHORT_REVERTS
        if :: me.knows = 0 :: me.may_revert -> me.knows = MAX(me.knows, LATELY) fi;
        vouchers = vouchers + (two && VOUCHES(_pid));
#endif
        take(me, me.epoch, one); me.holds = false;
        if
        :: ARE_ENOUGH(confirmations, vouchers) -> acknowledged = acknowledged | 1; stop_counting()
        :: else
        fi;
        done() }
    /* A client gets an answer, which must not lack anything that an earlier one had. */
    :: atomic { CAN_COMMIT && acknowledged != me.ledger ->
#ifndef ONLY_SETTING_ASIDE
        assert(!LACKS(me.ledger, acknowledged));
#endif
        if
        :: ARE_ENOUGH(COUNT(IS_LEVEL), COUNT(IS_LEVEL_AND_VOUCHES)) ->
            acknowledged = acknowledged | me.ledger
        :: else
        fi }
#if SHORT_REVERTS
    :: atomic { MAY_LEARN && me.may_revert ->
        me.knows = (me.knows -> 0 : LATELY); me.knew = me.knew && me.ledger; done() }
    :: atomic { me.knows == LATELY -> me.knows = SETTLED; me.knew = true; done() }
#endif

    /* A quorum commits a fresh write for a store that waits. It takes a copy, now or later. */
    :: atomic { CAN_ADMIT && COUNT(CAN_RETURN) > 0 ->
        CHOOSE(one, CAN_RETURN); store[one].is_fenced = false;
        if
        :: take(store[one], me.epoch, me.ledger); begin_to_vote(store[one])
        :: SLOW_RETURNS && COUNT(IS_ADMITTED) == 0 ->
            store[one].state = admitted; fresh_epoch = me.epoch; fresh_ledger = me.ledger
        fi;
        done() }
    :: atomic { me.state == admitted && COUNT(IS_SOURCE) > 0 ->
        CHOOSE(one, IS_SOURCE); take(me, fresh_epoch, store[one].ledger); begin_to_vote(me); done() }
    :: atomic { me.state == admitted && COUNT(IS_SOURCE) == 0 -> stop(me); done() }
#ifndef WITHOUT_LEAVING_AN_OLD_EPOCH
    :: atomic { CAN_COMMIT && COUNT(IS_LEFT_BEHIND) > 0 ->
        CHOOSE(one, IS_LEFT_BEHIND); stop(store[one]); done() }
#endif
#ifndef WITHOUT_THE_WATCHDOG
    :: atomic { me.state == stuck -> crash(me); done() }
#endif

    /* The faults: a crash or a long pause, a hang, a bad disk and a revert. */
#ifdef CRASHES
    :: atomic { !is_calm && crashes < CRASHES && HAS_MEMORY(_pid) ->
        crashes++; crash(me);
        do
        :: COUNT(HAS_MEMORY_TOO) > 0 -> CHOOSE(one, HAS_MEMORY_TOO); crash(store[one])
        :: break
        od;
        done() }
#else
    :: atomic { !is_calm -> crash(me); done() }
#endif
    :: atomic { !is_calm && hangs < HANGS && me.state == running ->
        hangs++; crash(me); me.state = stuck; done() }
    :: atomic { !is_calm && !QUICK_TRIES && MAY_FAIL && MAY_GO_BAD(_pid) -> empty_the_disk(me); done() }
    :: atomic { !is_calm && reverts < REVERTS ->
        reverts++; me.has_confirmed = first_epoch && (me.ledger & 1);
        stop(me); me.is_sure = true; i = _pid; go_back();
        if
        :: has_run >> me.epoch & 1 -> me.state = running; me.is_fenced = false
        :: true
        fi;
        done() }
#if SHORT_REVERTS
    /* The worst snapshot is from before the write. */
    :: atomic { MAY_FAIL && me.may_revert && me.ledger && reverts < SHORT_REVERTS ->
        reverts++; me.has_confirmed = first_epoch && (me.ledger & 1);
        stop(me); me.state = running; me.is_sure = true; me.is_fenced = false;
        me.epoch = 1; me.reserved = 1; me.ledger = 0; me.knows = (me.knew -> SETTLED : 0); done() }
#endif
#if LONG_REVERTS
    :: atomic { !is_calm && reverts < LONG_REVERTS && MAY_GO_BAD(_pid) ->
        reverts++; me.has_confirmed = first_epoch && (me.ledger & 1);
        stop(me); me.is_bad = true; i = _pid; go_back();
        if
        :: me.is_sure = !NOTICES_A_STANDSTILL
        :: me.is_sure = !NOTICES_A_LEAP
        :: me.is_sure = !NOTICES_AMONG_STRANGERS
        fi;
        if
        :: me.is_sure && (has_run >> me.epoch & 1) -> me.state = running; me.is_fenced = false
        :: true
        fi;
        done() }
#endif
    od
}

/* A fenced store does nothing but these steps, so it loses no case to take each step on all stores
 * at once. An old disk differs from an empty one only at the fence. */
inline answer_the_fence(it) {
    if
    :: (it.is_bad && !ONLY_EMPTY || IS_REPLACED(it)) && it.epoch == 0 && !QUICK_TRIES -> go_back()
    :: else
    fi;
#ifndef WITHOUT_STOPPING_AT_THE_FENCE
    stop(it);
#endif
    it.is_fenced = true; it.takes_part = true;
    decree[try] = MAX(decree[try], MAX(decree[it.epoch], decree[it.reserved]));
    number[try] = MAX(number[try], MAX(number[it.epoch], number[it.reserved]) + 1);
    if
    :: 4 * RANK(it.epoch) + VERSION(it.ledger) >= 4 * RANK(best_epoch) + VERSION(best_ledger) ->
        best_epoch = it.epoch; best_ledger = it.ledger
    :: else
    fi;
    in_doubt = in_doubt + !it.is_sure; sound = sound + !it.is_bad; blank = blank + !it.epoch;
    is_sixth_in_doubt = is_sixth_in_doubt || (GROWTH && it.lists == LISTS_FROM(1) && !it.is_sure);
}

/* A store or an operator may hold either list, and may hear any of the voters in it. */
#define MAY_ANSWER(s) (IS_LISTED(s, known_list) && !KNOWS_BETTER(s) && \
                       store[s].state != stuck && store[s].state != gone)
inline begin(is_word) {
    try++; assert(try < EPOCHS); step = fence; decree[try] = is_word * try;
    if
    :: GROWTH || REPLACEMENT -> known_list = 1
    :: REPLACEMENT > 1 -> known_list = 2
    :: true
    fi;
    known_list = (QUICK_TRIES && try <= TRIES -> try - 1 : known_list);
    EACH {
        if
        :: MAY_ANSWER(i) -> answer_the_fence(store[i])
        :: MAY_ANSWER(i) && !is_calm && unheard < 2 -> unheard++
        /* It answered long before the others, and has returned to the old epoch since. */
        :: MAY_ANSWER(i) && SLOW_FENCES && store[i].state == running -> store[i].takes_part = true
        :: else
        fi
    }
    list_of[try] = (ADMIT_THE_LIST -> known_list : list_of[best_epoch]);
    if
    :: COUNT(TAKES_PART) >= QUORUM_OF(known_list) && (ADMIT_THE_LIST || ARE_FORMER_VOTERS) &&
       (is_word || FEW_ARE_MISSING && SUFFICE(known_list, COUNT(TAKES_PART), in_doubt) &&
                   SUFFICE_FOR_THE_BEST && !ONE_VOUCHES_ALONE) ->
        assert(!QUICK_TRIES || has_run >> best_epoch == 1);
        is_admitting = UNFIT && list_of[try] != list_of[best_epoch];
        /* A word that rests on fewer than three sound disks gives up what only others hold. */
        is_risky = is_word && sound < 3; forget_the_answers(); step = reserve
    :: else -> give_up(); try = try - is_calm
    fi;
#if QUICK_TRIES
    if
    /* The check ends here. Forgetting the stores makes all such states alike. */
    :: step == idle || try > TRIES ->
        acknowledged = 0; c_code { memset(now.store, 0, sizeof now.store); }; step = fence; false
    :: else
    fi
#endif
}

/* A store may miss a later step, which ends the try. That matters only if something follows. */
#define MAY_BE_MISSED (!is_calm && !QUICK_TRIES && (try <= TRIES || LOST > 0 || step == start))
inline take_the_step() {
    EACH {
        if
        :: TAKES_PART(i) && IS_FENCED(i) ->
            if
            :: step == reserve ->
#ifndef WITHOUT_RESERVING
                store[i].reserved = try;
#endif
                store[i].list = MAX(store[i].list, known_list)
            :: step == adopt -> stop(store[i]); take(store[i], try, best_ledger)
            :: step == start && store[i].epoch == try ->
                begin_to_vote(store[i]); has_run = has_run | 1 << try
            :: else
            fi
        :: TAKES_PART(i) && (!IS_FENCED(i) || MAY_BE_MISSED) -> two = true
        /* A store whose disk is full says so, but only if it is still fenced. */
        :: TAKES_PART(i) && UNFIT && step != start && MAY_BE_LEFT_OUT(i) &&
           COUNT(TAKES_PART) > QUORUM_OF(list_of[try]) -> store[i].takes_part = false
        :: !TAKES_PART(i)
        fi
    }
    if
    :: two || step == start || step == reserve && is_admitting && !OUTNUMBER_THE_OLD -> give_up()
    :: else -> step = (step == reserve -> adopt : start)
    fi
}

#define IS_THERE(s) (store[s].state != gone)
#define IS_STUCK(s) (store[s].state == stuck)
#define IS_SURE(s) store[s].is_sure
#define HAS_A_LEDGER(s) (IS_THERE(s) && !store[s].is_bad)
#define RUNS_WITH(it, s) (store[s].state == running && store[s].epoch == store[it].epoch)
#define HAS_A_QUORUM(it) (RUNS_WITH(it, 0) + RUNS_WITH(it, 1) + RUNS_WITH(it, 2) + \
    RUNS_WITH(it, 3) + RUNS_WITH(it, 4) + (VOTERS > 5 && RUNS_WITH(it, VOTERS - 1)) >= QUORUM_OF(0))

inline be_new(it, first_list) {
    crash(it); it.lists = LISTS_FROM(first_list); it.epoch = 0; it.reserved = 0;
    it.is_bad = REPLACEMENT > 0
}

/* A store that has restarted has forgotten the step that it was asked to take, and never answers. */
#ifdef WITHOUT_GIVING_UP
#define IS_AWAITED(s) (TAKES_PART(s) && !store[s].is_fenced)
#else
#define IS_AWAITED(s) false
#endif

/* convener.py on any store, or the operator's command. Either may crash. */
active proctype convener() {
    atomic {
#if GROWTH || REPLACEMENT
        be_new(store[0], 1);
#endif
#if REPLACEMENT
        store[1].lists = LISTS_BEFORE(1);
#endif
#if REPLACEMENT > 1
        be_new(store[2], 2); store[3].lists = LISTS_BEFORE(2);
#endif
#if SHORT_REVERTS
        store[0].is_of_the_pair = true; store[1].is_of_the_pair = true;
        store[2].may_revert = true; store[3].may_revert = SHORT_REVERTS > 1;
#endif
        is_set_up = true; done()
    }
    do
    :: atomic { step == idle && MAY_FAIL &&
                (is_calm -> COUNT(HAS_A_QUORUM) + COUNT(IS_STUCK) == 0 : try <= TRIES) ->
        are_disks_failing = false; begin(false); done() }
#if QUICK_TRIES
    :: atomic { step == idle && try == TRIES ->
        are_disks_failing = true; select (one : 0 .. MACHINES - 1);
        if :: MAY_GO_BAD(one) -> empty_the_disk(store[one]); store[one].epoch = 1 :: else fi;
        done() }
#endif
#if WORDS
    :: atomic { step == idle && !is_calm && try <= TRIES && words < WORDS ->
        words++; begin(true); done() }
#endif
    :: atomic { step != idle && COUNT(IS_AWAITED) == 0 ->
        if
        :: step == adopt && is_risky -> acknowledged = acknowledged & best_ledger; stop_counting()
        :: else
        fi;
        if
        :: step == adopt && COUNT(HAS_THE_BEST) == 0 -> give_up()
        :: else -> take_the_step()
        fi;
        done() }
    :: atomic { step != idle && !is_calm && !QUICK_TRIES -> give_up(); done() }
#ifdef PROGRESS
    /* Four good disks go on if five stores are there, or if three of them are sure. */
    :: atomic { !is_calm ->
        do
        :: COUNT(IS_THERE) > VOTERS - LOST ->
            CHOOSE(one, IS_THERE); crash(store[one]); store[one].state = gone
        :: else -> break
        od;
        if
        :: COUNT(HAS_A_LEDGER) >= VOTERS - 2 && (COUNT(IS_THERE) >= 5 || COUNT(IS_SURE) >= 3) ->
            is_calm = true
        :: else -> EACH { store[i].state = (IS_THERE(i) -> store[i].state : waiting) }
        fi;
        done() }
#endif
    od
}

#define IS_WHOLE(s) (store[s].state == running && HAS_A_QUORUM(s) && \
                     decided[store[s].epoch] >> store[s].ledger == 1)
#define HAS_THE_FIRST(s) (store[s].ledger & 1)

/* These describe what must never happen. */
#ifdef PROGRESS
never the_farm_stays_unwhole {
    do :: true :: is_calm -> break od;
accept:
    do :: COUNT(IS_WHOLE) < VOTERS - LOST od
}
#else
never a_write_is_destroyed {
    do :: assert(!(acknowledged & ~set_aside & 1) || COUNT(HAS_THE_FIRST) > 0) od
}
#endif
