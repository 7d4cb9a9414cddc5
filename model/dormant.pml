/* A dormant copy, as src/core keeps it: node P serves one shard alone, and node D has its old copy.
 *
 * There is one write. When the two were parted it may have been in either copy, in both, or in neither, and it may be sent
 * again at any time. P acts on any earlier view, even after it has failed. Time is abstract: P's word that it is in the job
 * lapses at any moment, and D's wait ends only after that.
 *
 * Each of the WITHOUT switches leaves out one safeguard. model/check demands an error for each, and none with them all.
 */
mtype = { alone, rejoining, turned, mirrored, forgotten, orphaned, taken_over };

mtype newest = alone, seen = alone; /* The second is P's view. */
bool in_p, in_d;                    /* The copy has the write. */
bool p_tail, d_tail;                /* It has not been acknowledged. */
bool shown;                         /* Somebody has been told of the write, or has seen it. */
bool is_in_job, sent_entry;

#define IS_DORMANT (newest == alone || newest == rejoining)

#ifdef WITHOUT_HOLDING_WRITES
#define MAY_WRITE (seen == forgotten || seen == alone)
#else
#define MAY_WRITE (seen == forgotten)
#endif

#ifdef WITHOUT_WITHHOLDING_THE_TAIL
#define WITHHOLDS false
#else
#define WITHHOLDS p_tail
#endif

#ifdef WITHOUT_MEMBERSHIP_AS_A_LEASE
#define LEASED true
#else
#define LEASED is_in_job
#endif

#ifdef WITHOUT_WAITING_A_LEASE
#define HAS_WAITED true
#else
#define HAS_WAITED (!is_in_job)
#endif

#ifdef WITHOUT_THE_PRIMARY_SENDING_ITS_TAIL
#define SENDS_TAIL false
#else
#define SENDS_TAIL p_tail
#endif

#ifdef WITHOUT_THE_DORMANT_HOLDER_CHECKING_ITS_TAIL
#define D_HAS_MORE false
#else
#define D_HAS_MORE d_tail
#endif

init {
  if
  :: skip
  :: in_p = 1; p_tail = 1
  :: in_d = 1; d_tail = 1
  :: in_p = 1; in_d = 1; p_tail = 1
  :: in_p = 1; in_d = 1; d_tail = 1
  :: in_p = 1; in_d = 1; shown = 1
  fi;
end:
  do
  /* The log. */
  :: d_step { newest == alone -> newest = rejoining }
  :: d_step { IS_DORMANT -> newest = forgotten } /* D has failed. Nothing else does this. */
  :: d_step { IS_DORMANT || newest == turned -> newest = orphaned }
  :: d_step { newest != seen && newest != orphaned && newest != taken_over -> seen = newest }
  :: d_step { !is_in_job && IS_DORMANT -> is_in_job = 1 }
  :: d_step { is_in_job -> is_in_job = 0 }

  /* P. */
  :: d_step { seen == rejoining -> sent_entry = 1 }
  :: d_step { MAY_WRITE -> in_p = 1; shown = 1 }
  :: d_step { seen == alone && !WITHHOLDS && LEASED -> assert(in_p || !shown); shown = in_p }

  /* D. */
  :: d_step { newest == rejoining && sent_entry && D_HAS_MORE -> newest = turned }
  :: d_step { newest == rejoining && sent_entry && !D_HAS_MORE -> in_d = in_d || SENDS_TAIL; newest = mirrored }
  :: d_step { newest == turned -> in_p = 1; newest = mirrored } /* D has sent its tail. */
  :: d_step { newest == orphaned && HAS_WAITED -> newest = taken_over }
  :: d_step { newest == taken_over -> assert(in_d || !shown); in_d = 1; shown = 1 }
  :: d_step { newest == mirrored && in_p != in_d -> assert(false) }
  od
}
