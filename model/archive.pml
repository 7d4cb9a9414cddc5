/* How a visitor's tally gives up its place, as src/core/replication/archiver.h has it: whoever runs the task again must
 * find a receipt for exactly the parts that the shard has, wherever the tally is just then.
 *
 * One task of two parts writes to one shard, and its rank dies at any step. The shard and its archive have two copies
 * each, and the primary of either may be lost at any step. Messages between them may be lost, or come late.
 *
 * Each of the WITHOUT switches leaves out one safeguard. model/check demands an error for each, and none with them all.
 */
#define PRIMARY 0
#define MIRROR 1

/* Each has a bit for each part. */
byte sum[2], tally[2], archive[2];
byte next_part = 1;
bool is_dead;

/* The primary's parcel, and whether the tally may go. */
byte tag;
bool has_parcel, is_unchanged, is_mirrored, is_archived;
byte request_tag, request_tally, owed_tag, answer_tag;

inline log_arrives() { sum[MIRROR] = sum[PRIMARY]; tally[MIRROR] = tally[PRIMARY]; is_mirrored = true }

active proctype Shard() {
end:
  do
  :: atomic {
       !is_dead && next_part < 4 ->
       sum[PRIMARY] = sum[PRIMARY] | next_part; tally[PRIMARY] = tally[PRIMARY] | next_part; next_part = 2 * next_part;
#ifndef WITHOUT_NOTING_A_CHANGE_UNDER_WAY
       is_unchanged = false;
#endif
       is_archived = false
     }
  :: atomic { log_arrives() }
  :: atomic {
       !has_parcel && !is_archived && tally[PRIMARY] != 0 && tag < 3 ->
       tag++; has_parcel = true; is_unchanged = true; is_mirrored = false
     }
  :: atomic {
#ifdef WITHOUT_WAITING_FOR_THE_MIRROR
       has_parcel ->
#else
       has_parcel && is_mirrored ->
#endif
       request_tag = tag; request_tally = (is_unchanged -> tally[PRIMARY] : 0)
     }
  :: atomic { has_parcel && answer_tag == tag -> has_parcel = false; is_archived = is_unchanged }
  :: atomic { is_archived -> tally[PRIMARY] = 0; is_archived = false }
  :: atomic { sum[PRIMARY] = sum[MIRROR]; tally[PRIMARY] = tally[MIRROR]; has_parcel = false; is_archived = false }
  od
}

active proctype Archive() {
end:
  do
  :: atomic {
       request_tag != 0 -> archive[PRIMARY] = archive[PRIMARY] | request_tally; owed_tag = request_tag;
#ifdef WITHOUT_WAITING_FOR_THE_ARCHIVES_MIRROR
       answer_tag = owed_tag
#endif
     }
  :: atomic { owed_tag != 0 -> archive[MIRROR] = archive[PRIMARY]; answer_tag = owed_tag; owed_tag = 0 }
  :: atomic { archive[PRIMARY] = archive[MIRROR]; owed_tag = 0 }
  od
}

/* A shard answers a get once its writes are durable. */
active proctype Successor() {
  byte found;
  is_dead = true;
#ifdef WITHOUT_READING_THE_ARCHIVE_LAST
  found = archive[PRIMARY];
  atomic { log_arrives(); found = found | tally[PRIMARY] }
#else
  atomic { log_arrives(); found = tally[PRIMARY] }
  found = found | archive[PRIMARY];
#endif
  assert(found == sum[PRIMARY])
}
