/*
 * Three seats running Raft with incarnations, vouchers and floors, and the move of
 * one seat. README.md says what is left out. Names follow package replica.
 *
 * One process takes every step. A step makes at most one message, which is
 * delivered at once or delayed for any time; and so is its answer, or it is lost.
 */

/* ./check sets the bounds, which count over a whole run and all seats:
 *   TERMS     terms with an election, up to 7
 *   ENTRIES   entries in a log, up to 4
 *   RESTARTS  restarts of any kind, up to 6
 *   LOSSES    how many of those are on an empty or an old disk
 *   DELAYED   messages that are being delayed at one time, up to 2, besides any number of hails
 *   COPIES    1 if a disk may be copied, to come back later as an old disk
 *   CALM      0, or a term, to narrow a search with many terms: elections come in order,
 *             no client writes, nothing is replicated before that term is won, and
 *             nobody restarts before the last is
 *   MOVE      1 if the run begins with server 0 leading term 1, whose first entry
 *             would vacate the seat of server 2 for server 3
 */

/* RULE is the code's rule, or that rule with one fault planted. */
#define REAL         0
#define ANY_TERM     1
#define NO_FLOOR     2
#define COMMIT_ONLY  3
#define END_OF_LOG   4
#define LATEST_HAIL  5
#define VOTE_IN_TERM 6
#define AT_ONCE      7
#define NO_MARK      8
#define NEVER_PARTS  9
#define NO_VOUCHER   10
#define ANY_ROSTER   11
#define LEAVER_QUITS 12

/* A disk may be lost only when each other seat, since its own last loss, has... */
#define CAUGHT_UP 0 /* reached its floor, and taken an entry of a leader's own term */
#define AT_FLOOR  1 /* both vouchers, and a log that is not below its floor */
#define ANY_TIME  2 /* done nothing: two disks can be lost at once */

/* WATCH is a sum of the properties to check. */
#define LEADERS 1
#define COMMITS 2
#define WEDGE   4
#define SAFE    3
#define ALL     7

/* A log is its entries' terms, three bits each. A point is ordered as logPoint is. */
#define termAt(log, n) (((log) >> 3 * (n)) & 7)
#define prefix(log, n) ((log) & ((8 << 3 * (n)) - 1))
#define point(log, n)  (termAt(log, n) * 8 + (n))
#define last(s)        point(r[s].log, r[s].length)
#define waiting(s)     (r[s].awaited != 0)
#define one(n)         (1 << (n))
#define SERVERS        (3 + MOVE)
#define NOBODY         SERVERS

/* Server 2 has the third seat in roster 0, and server 3 in roster 1. */
#define LEAVER    2
#define SUCCESSOR 3
#if MOVE
#define roster(s) r[s].moved
#define vacating(s) (!roster(s) && r[s].commit > 0 && termAt(r[s].log, 1) == 1)
#else
#define roster(s)   0
#define vacating(s) false
#endif
#define next(s, n, moved) (((s) - ((s) == SUCCESSOR) + (n)) % 3 == 2 -> 2 + (moved) : ((s) - ((s) == SUCCESSOR) + (n)) % 3)
#define others(s) (one(next(s, 1, roster(s))) | one(next(s, 2, roster(s))))
#define owed(s)   (RULE == NO_VOUCHER && s < 2 -> others(s) & ~one(SUCCESSOR) : others(s))
#define seated(s) ((s) < 2 || (s) == 2 + roster(s))
#if RULE == NEVER_PARTS
#define parted(s, t) false
#elif RULE == LEAVER_QUITS
#define parted(s, t) (vacating(s) && ((s) == LEAVER || (t) == LEAVER))
#else
#define parted(s, t) (vacating(s) && (t) == LEAVER && last(s) >= r[s].floor)
#endif

typedef Replica {
	short log;
	byte length, commit, term, vote = NOBODY, floor;
	bool leads;
	byte awaited; /* the seats whose vouchers are missing */
#if MOVE
	bool moved; /* it goes by roster 1 */
	byte mark;
#endif
	byte current[SERVERS] = 1, displaced[SERVERS], acked[SERVERS]
}

mtype = { Voucher, Vote, VoteAck, Append, AppendAck };

typedef Message {
	short log;              /* of an Append: the leader's, up to index */
	mtype kind;
	byte from, to;          /* servers */
	byte sender, addressee; /* incarnations */
	byte term, commit;
#if MOVE
	bool moved;
#endif
	byte arg                /* an index or a point */
}

Replica r[SERVERS];
byte incarnation[SERVERS] = 1; /* 0 is none */
Message m;               /* in hand during a step */
#if DELAYED
Message delayed[DELAYED];
#endif
#if COPIES
Replica copy;
byte copied = NOBODY;
#endif

/* What no replica can see. */
byte restarts, losses;
byte recovering;           /* the seats that NEXT_LOSS waits for */
byte won;                  /* the terms that have had a leader */
byte committed[TERMS + 1]; /* the last index that each term's leader committed */
bool certified;            /* from then on, anyone may hear of the move at any time */
bool two_leaders, lost_entry, wedge;

/* Seats are alike, so number them in the order in which they first leave term 0. */
byte numbered = 4 * MOVE;

byte s, t, i, j; /* 0 between steps */

#define raise(x, y) x = (x < (y) -> (y) : x)

#if MOVE
#define setRoster(a, to) a.moved = to
#else
#define setRoster(a, to) skip
#endif

inline clear(a) {
	setRoster(a, 0);
	a.kind = 0; a.from = 0; a.to = 0; a.sender = 0; a.addressee = 0;
	a.term = 0; a.commit = 0; a.arg = 0; a.log = 0
}

inline move(a, b) {
	b.kind = a.kind; b.from = a.from; b.to = a.to; b.sender = a.sender; b.addressee = a.addressee;
	b.term = a.term; b.commit = a.commit; b.arg = a.arg; b.log = a.log;
	setRoster(b, a.moved);
	clear(a)
}

/* load leaves out what Replica.open resets. */
inline load(a, b) {
	b.log = a.log; b.length = a.length; b.commit = a.commit;
	b.term = a.term; b.vote = a.vote; b.floor = a.floor;
	setRoster(b, a.moved);
	for (i : 0 .. SERVERS - 1) {
		b.current[i] = a.current[i]; b.displaced[i] = a.displaced[i]; b.acked[i] = a.acked[i]
	}
}

inline wipe(a) {
	a.log = 0; a.length = 0; a.commit = 0; a.term = 0; a.vote = NOBODY; a.floor = 0;
	setRoster(a, (s == SUCCESSOR));
	for (i : 0 .. SERVERS - 1) {
		a.current[i] = (i == s); a.displaced[i] = 0; a.acked[i] = 0
	}
}

/* Everywhere below, server s acts and server t is the other party. Without a move, a server is its seat. */
inline tell(what, argument) {
	m.arg = argument; m.kind = what; m.from = s; m.to = t; m.log = 0; m.commit = 0;
	m.sender = incarnation[s]; m.addressee = r[s].current[t]; m.term = r[s].term;
	setRoster(m, roster(s))
}

inline propose() {
	r[s].length++;
	r[s].log = r[s].log | r[s].term << 3 * r[s].length;
	printf("seat %d appends (%d,%d)\n", s, r[s].term, r[s].length)
}

/* floorFor leaves its result in j. */
inline floorFor() {
#if RULE == NO_FLOOR
	j = 0
#elif RULE == END_OF_LOG
	j = last(s); raise(j, r[s].floor)
#elif RULE == COMMIT_ONLY
	j = point(r[s].log, r[s].commit); raise(j, r[s].floor)
#else
	j = (last(s) < r[s].acked[t] -> last(s) : r[s].acked[t]);
	raise(j, point(r[s].log, r[s].commit));
	raise(j, r[s].floor)
#endif
}

/*
 * A hail holds nothing but its sender and whom it displaces. Current and misaddressed
 * messages only choose the latter, and cannot name an incarnation later than the one that
 * hears them. So any incarnation i, live or dead, may be heard at any time naming any up
 * to itself. That covers every way in which hails and Currents can be late or lost.
 */
#define canName(i, whom) ((whom) <= i)
#define mayDisplace(i)   (RULE == LATEST_HAIL || canName(i, r[s].current[t]) && !(r[s].displaced[t] & one(i)))

inline hailed() {
	printf("Hail from seat %d (incarnation %d) reaches seat %d\n", t, i, s);
	if
	:: RULE != LATEST_HAIL && i != r[s].current[t] && r[s].current[t] != 0 ->
		r[s].displaced[t] = r[s].displaced[t] | one(r[s].current[t])
	:: else
	fi;
	r[s].current[t] = i;
	floorFor();
	tell(Voucher, j)
}

inline vouched() {
	r[s].awaited = r[s].awaited & ~one(t);
#if RULE == VOTE_IN_TERM
	r[s].vote = (m.term > r[s].term -> NOBODY : r[s].vote);
#else
	r[s].vote = s;
#endif
	raise(r[s].term, m.term);
	raise(r[s].floor, m.arg);
	printf("  seat %d has floor (%d,%d)\n", s, r[s].floor / 8, r[s].floor % 8);
	clear(m)
}

inline appended() {
	if
	:: prefix(r[s].log, m.arg) != m.log -> r[s].log = m.log; r[s].length = m.arg
	:: else
	fi;
	raise(r[s].commit, m.commit);
	if
	:: m.arg > r[s].commit && (RULE == ANY_TERM || termAt(m.log, m.arg) == m.term) ->
		raise(r[s].acked[t], point(m.log, m.arg))
	:: else
	fi;
	if
	:: termAt(m.log, m.arg) == m.term && last(s) >= r[s].floor -> recovering = recovering & ~one(s)
	:: else
	fi;
	printf("  seat %d ends at (%d,%d)\n", s, last(s) / 8, r[s].length);
	if
	:: termAt(m.log, m.arg) == m.term && !parted(s, t) -> tell(AppendAck, m.arg); m.commit = MOVE * r[s].commit
	:: else -> clear(m) /* an entry of an earlier term is not committed by counting */
	fi
}

#if MOVE
/* adopt follows Replica.adopt and reseat. The leaver merely falls silent. */
inline adopt() {
	printf("seat %d hears of the move\n", s);
	r[s].moved = true; r[s].mark = 0;
	if
	:: s == LEAVER -> wipe(r[s]); r[s].moved = true; r[s].leads = false; r[s].awaited = 0
	:: else ->
		r[s].acked[SUCCESSOR] = r[s].acked[LEAVER];
		r[s].vote = (r[s].vote == LEAVER -> SUCCESSOR : r[s].vote);
		r[s].awaited = (waiting(s) -> owed(s) : 0);
		r[s].current[SUCCESSOR] = 0;
		if
		:: RULE != ANY_ROSTER -> r[s].acked[LEAVER] = 0; r[s].current[LEAVER] = 0; r[s].displaced[LEAVER] = 0
		:: else
		fi
	fi
}

inline certify() {
	printf("seat %d certifies the move\n", s);
	certified = true;
	adopt()
}
#endif

/* With three seats, one vote elects and one acknowledgement commits. */
inline raft() {
	if
	:: m.term > r[s].term -> r[s].term = m.term; r[s].vote = NOBODY; r[s].leads = false
	:: else
	fi;
	if
	:: m.kind == Vote -> r[s].vote = t; tell(VoteAck, 0)
	:: m.kind == VoteAck ->
		printf("seat %d leads term %d\n", s, m.term);
		two_leaders = (won & one(m.term)) != 0;
		won = won | one(m.term);
		r[s].leads = true;
#if MOVE
		r[s].mark = 0;
#endif
		if
		:: r[s].length < ENTRIES -> propose()
		:: else
		fi;
		clear(m)
	:: m.kind == Append && !r[s].leads -> appended()
	:: m.kind == AppendAck && r[s].leads && termAt(r[s].log, m.arg) == m.term ->
		printf("seat %d commits (%d,%d)\n", s, m.term, m.arg);
		raise(r[s].commit, m.arg);
		raise(committed[m.term], m.arg);
		if
		:: last(s) >= r[s].floor -> recovering = recovering & ~one(s)
		:: else
		fi;
#if MOVE
		if
		:: s < 2 && t < 2 && vacating(s) && (r[s].mark > 0 && m.commit >= r[s].mark || RULE == NO_MARK && m.commit > 0) -> certify()
		:: else
		fi;
#endif
		clear(m)
	:: else -> clear(m)
	fi
}

/* A message is spent once its addressee is certain to refuse it, now and later. */
#define spent(a) (a.addressee != incarnation[a.to] || \
	(a.kind == Voucher -> !(r[a.to].awaited & one(a.from)) : \
		a.term < r[a.to].term || r[a.to].displaced[a.from] & one(a.sender)))

/* heeded is the checks of Replica.receive and ballot, and Raft's own on a vote. */
#define accepts(v, end) ((end) >= last(v) && (end) >= r[v].floor)
#define hasVote(a) (a.term > r[a.to].term || r[a.to].vote == NOBODY || r[a.to].vote == a.from)
#if MOVE
#define sameRoster(a) (seated(a.to) && (RULE == ANY_ROSTER || a.moved == roster(a.to)))
#else
#define sameRoster(a) true
#endif
#define heeded(a) (!spent(a) && sameRoster(a) && (a.term == 0 || a.to <= numbered) && (a.kind == Voucher || \
	a.sender == r[a.to].current[a.from] && !waiting(a.to) && !parted(a.to, a.from) && \
	(a.kind != Vote || hasVote(a) && accepts(a.to, a.arg))))

inline receive() {
	s = m.to; t = m.from;
	printf("%e from seat %d (incarnation %d) reaches seat %d\n", m.kind, t, m.sender, s);
	if
	:: m.kind == Voucher -> vouched()
	:: else -> raft()
	fi;
	raise(numbered, (r[s].term > 0 -> s + 1 : 0))
}

#if DELAYED == 0
#define mayDelay false
#define delay()  skip
#else
#define mayDelay (delayed[0].kind == 0 || delayed[DELAYED - 1].kind == 0)
inline delay() {
	i = (delayed[0].kind == 0 -> 0 : DELAYED - 1);
	move(m, delayed[i])
}
#endif

/*
 * carry takes the message in hand, and then its answer, to each of their fates.
 * To lose an Append or a Voucher is no different from sending it later, or never.
 */
inline carry() {
	do
	:: m.kind == 0 -> break
	:: d_step { m.kind != 0 && heeded(m) -> receive() }
	:: d_step { m.kind != 0 && mayDelay && !spent(m) -> delay() }
	:: d_step { m.kind == AppendAck -> clear(m) }
	:: else -> d_step { clear(m) }
	od
}

/*
 * An election that is bound to fail only raises terms and uses up votes, and so
 * allows nothing new. A candidate therefore takes any later term, and asks one seat.
 */
inline campaign() {
	j = r[s].term + 1;
	do
	:: j < TERMS && (CALM == 0 || won & one(j)) -> j++
	:: d_step {
		tell(Vote, last(s));
		m.term = j;
		if
		:: (!spent(m) && mayDelay || heeded(m) || s == numbered && t == s + 1) && (CALM == 0 || won < one(j)) ->
			printf("seat %d campaigns in term %d\n", s, j);
			r[s].term = j; r[s].vote = s; r[s].leads = false;
			raise(numbered, s + 1)
		:: else -> clear(m)
		fi
	}; break
	od
}

/* A batch may be cut anywhere, so an Append brings any prefix of the leader's log. */
inline replicate() {
	j = 1;
	do
	:: j < r[s].length -> j++
	:: d_step {
		tell(Append, j);
		m.log = prefix(r[s].log, j);
		m.commit = (r[s].commit < j -> r[s].commit : j)
	}; break
	od
}

#define mayLose (losses < LOSSES && (NEXT_LOSS == ANY_TIME || !(recovering & ~one(s))))

inline restart() {
	if
	:: printf("seat %d restarts on a good disk\n", s)
	:: d_step {
		mayLose -> printf("seat %d restarts on an empty disk\n", s);
		wipe(r[s]); losses++; recovering = recovering | one(s)
	}
#if COPIES
	:: d_step {
		mayLose && copied == s -> printf("seat %d restarts on an old disk\n", s);
		load(copy, r[s]); losses++; recovering = recovering | one(s)
	}
#endif
	fi;
	d_step { restarts++; incarnation[s]++; r[s].leads = false; r[s].awaited = (seated(s) -> owed(s) : 0) }
}

#define elects(v, c) (accepts(v, last(c)) && (certified || !parted(v, c) && !parted(c, v)))
#define electable(c) (accepts(c, last(c)) && (elects(next(c, 1, certified), c) || elects(next(c, 2, certified), c)))

inline judge() {
	for (s : 0 .. SERVERS - 1) {
		if
		:: r[s].leads ->
			for (i : 1 .. r[s].term) {
				lost_entry = lost_entry || committed[i] > 0 && termAt(r[s].log, committed[i]) != i
			}
		:: else
		fi
	}
	wedge = !(electable(0) || electable(1) || electable(2 + certified));
	assert(!(WATCH & LEADERS && two_leaders));
	assert(!(WATCH & COMMITS && lost_entry));
	assert(!(WATCH & WEDGE && wedge))
}

/* A delayed message is idle if it could do nothing that its sender cannot do again. */
#define idle(a) (a.term == r[a.to].term && ( \
	a.kind == AppendAck && a.arg <= r[a.to].commit && (a.commit < 2 || !vacating(a.to)) || \
	a.kind == Append && prefix(r[a.to].log, a.arg) == a.log && a.commit <= r[a.to].commit && \
		(a.arg <= r[a.to].commit || point(a.log, a.arg) <= r[a.to].acked[a.from])))
#define erase(x, when) x = ((when) -> 0 : x)
#define mayAsk(t, s) (MOVE -> waiting(t) || t == LEAVER : r[t].awaited & one(s))
#define known(s) (r[(s + 1) % 3].current[s] == incarnation[s] && r[(s + 2) % 3].current[s] == incarnation[s])

/* tidy erases what can no longer matter, so that states which differ only there are one. */
inline tidy() {
	for (s : 0 .. SERVERS - 1) {
		if
		:: NEXT_LOSS == AT_FLOOR && !waiting(s) && last(s) >= r[s].floor -> recovering = recovering & ~one(s)
		:: else
		fi;
		j = point(r[s].log, r[s].commit);
		erase(r[s].floor, r[s].floor <= j);
		for (t : 0 .. SERVERS - 1) {
			erase(r[s].acked[t], r[s].acked[t] <= j || restarts == RESTARTS && !mayAsk(t, s))
		}
#if MOVE
		erase(r[s].mark, !r[s].leads)
#endif
	}
	j = 0; /* the seats with a message on its way */
#if DELAYED
	for (i : 0 .. DELAYED - 1) {
		if
		:: delayed[i].kind == 0
		:: delayed[i].kind != 0 && (spent(delayed[i]) || idle(delayed[i])) -> clear(delayed[i])
		:: else -> j = j | one(delayed[i].from) | one(delayed[i].to)
		fi
	}
#endif
	if
	:: losses == LOSSES || restarts == RESTARTS ->
		losses = LOSSES; recovering = 0;
#if COPIES
		wipe(copy); copied = NOBODY
#endif
	:: else
	fi;
#if !MOVE
	for (s : 0 .. 2) {
		if
		:: RULE != LATEST_HAIL && restarts == RESTARTS && known(s) && !(j & one(s)) ->
			incarnation[s] = 1;
			for (t : 0 .. 2) {
				r[t].current[s] = 1; r[t].displaced[s] = 0
			}
		:: else
		fi;
		erase(r[s].commit, restarts == RESTARTS && !waiting(0) && !waiting(1) && !waiting(2))
	}
#endif
	two_leaders = false; lost_entry = false; wedge = false
}

#define calm        (CALM > 0 && won < one(CALM))
#define mayCampaign (!waiting(s) && last(s) >= r[s].floor && r[s].term < TERMS && s <= numbered)
/* Is there any point in a hail from seat t? */
#define unsettled   (r[t].awaited & one(s) || r[s].current[t] != incarnation[t] || RULE == LATEST_HAIL)

active proctype shard() {
#if MOVE
	d_step {
		s = SUCCESSOR; wipe(r[s]); r[s].awaited = others(s);
		for (s : 0 .. 2) {
			r[s].term = 1; r[s].vote = 0; r[s].current[SUCCESSOR] = 0
		}
		s = 0; i = 0; won = one(1); r[s].leads = true; propose()
	};
#endif
end:	do
	:: atomic {
		if :: s = 0 :: s = 1 :: s = 2 :: certified -> s = SERVERS - 1 fi;
		if
#if MOVE
		:: d_step { certified && !roster(s) -> adopt() }
		:: d_step { s < 2 && r[s].leads && vacating(s) && RULE == AT_ONCE -> certify() }
		:: d_step { s < 2 && r[s].leads && vacating(s) && r[s].mark == 0 && r[s].length < ENTRIES -> propose(); r[s].mark = r[s].length }
#endif
		:: restarts < RESTARTS && (CALM == 0 || won & one(TERMS)) -> restart()
		:: d_step { r[s].leads && r[s].length < ENTRIES && CALM == 0 -> propose() }
#if COPIES
		:: d_step {
			copied == NOBODY && losses < LOSSES -> printf("seat %d's disk is copied\n", s);
			load(r[s], copy); copied = s
		}
#endif
#if DELAYED
		:: d_step { s < DELAYED && delayed[s].kind != 0 && heeded(delayed[s]) -> move(delayed[s], m); receive() }
#endif
		:: if :: t = next(s, 1, roster(s)) :: t = next(s, 2, roster(s)) fi;
			if
			:: seated(s) && unsettled ->
				i = incarnation[t];
				do
				:: i > 1 -> i--
				:: d_step { i == r[s].current[t] || mayDisplace(i) -> hailed() }; break
				:: else -> goto done
				od
			:: seated(s) && !parted(s, t) && mayCampaign -> campaign()
			:: r[s].leads && !parted(s, t) && !calm -> replicate()
			:: else -> goto done
			fi
		fi;
		carry();
		skip; /* a break may not land on a d_step */
		d_step { judge(); tidy() };
done:		s = 0; t = 0; i = 0; j = 0
	}
	od
}
