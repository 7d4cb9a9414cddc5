/* ferry: one-sided remote memory that survives the loss of a node.
 *
 * The ranks of a job allocate segments together. Each rank then puts, gets and accumulates into any rank's part of a
 * segment, while that rank does nothing. docs/model.md has the exact memory and failure model; in short:
 *
 *  - A write (put, accumulate, atomic) completes twice: locally, when its buffer is free again, and remotely, when a
 *    flush, a fence or a collective returns. It is then visible to everyone, and on a second node.
 *  - One rank's writes to one target apply in the order issued, exactly once, and its later gets see them.
 *  - A get shows a write, even the rank's own, only once no single crash can take it back.
 *  - Atomicity is per element. A get may see part of a concurrent write, and a rank that dies may leave part of one.
 *  - A call ends once any one target that it waits for has completed no piece of it for FERRY_TIMEOUT, whatever the
 *    others do. Only answers to the requests ahead of it in its node's queue count too. A repair does not.
 *
 * Some calls wait longer. Collectives and ferry_tasks_next wait without limit for ranks that compute, and for repairs
 * that advance. After FERRY_GIVE_UP, a rank that holds them up by being stopped is killed, and what is unreachable ends
 * them with an error: FERRY_ERR_TIMEOUT if the call can be made again, and otherwise FERRY_ERR_EXPELLED. A pool's own
 * calls, and those of its tasks, may repeat themselves for FERRY_GIVE_UP. A rank that has given up a collective with
 * FERRY_ERR_EXPELLED can still get and gather what was fenced, until ferry_finalize. docs/faults.md has the exceptions.
 *
 * Every call may be made from any thread, and all threads of a process count as one rank. The exceptions: collectives
 * are called by one thread at a time, in the same order on every rank; a request belongs to one thread at a time; and
 * no call may overlap ferry_init or ferry_finalize, nor a collective on a segment that it names. */
#ifndef FERRY_H
#define FERRY_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

/* ---- Statuses ---- */

/* Every status says what became of the operation. */
typedef enum ferry_status {
  FERRY_OK = 0,
  /* Refused: nothing was applied, and nothing ever will be. */
  FERRY_ERR_ARGUMENT, /* null, misaligned, unknown rank or type, freed segment, mistyped setting */
  FERRY_ERR_BOUNDS,   /* outside the target's part of the segment, or sizes that overflow */
  FERRY_ERR_STATE,    /* not initialised, or barred by sealing, an accumulate-only phase, an access or a pool */
  FERRY_ERR_NO_MEMORY,
  FERRY_ERR_UNREACHABLE, /* timed out before it was accepted, or a blocking get or lock did: safe to issue again */
  /* Accepted but not confirmed in time. The library still owns it and applies it at most once.
   * Do not issue it again: wait or flush again, and FERRY_OK then means exactly once. */
  FERRY_ERR_TIMEOUT,
  /* Done, and results are valid, but with a warning. A later one in this list outranks an earlier one, but an inexact
   * sum is never forgotten: if it is outranked, the next fence or collective reports it. */
  FERRY_ERR_UNPROTECTED,  /* no second node is left to mirror on, or none has room, or a crash could end the log */
  FERRY_ERR_INEXACT,      /* an exact sum left its range */
  FERRY_ERR_RANKS_FAILED, /* a collective completed among the survivors; ranks have failed since the previous one */
  /* Final. */
  FERRY_ERR_LOST,     /* every copy of the target's memory is gone */
  FERRY_ERR_EXPELLED, /* the job went on without this rank; its unfenced operations may be lost */
  /* Refused, by the calls for saves only. */
  FERRY_ERR_DISK, /* a file cannot be written or read, or a save is missing, cut short or altered */
  /* Final, and only in a pool of tasks. */
  FERRY_ERR_TASK, /* some task could not be made to count exactly once; ferry_last_error says which, and why */
  /* Refused, by ferry_save and ferry_save_all only. */
  FERRY_ERR_NOT_SAVED, /* ranks have failed, and no status has said so; finish their work, and save again */
  /* Only from ferry_wait_until. */
  FERRY_ERR_DEAD_RANK /* the value has not come, and a rank that might have sent it is dead */
} ferry_status;

/* The enumerator's name, such as "FERRY_ERR_BOUNDS". */
const char* ferry_status_name(ferry_status status);
/* This thread's last failure: which call, target and node, and what to do. Valid until the thread's next failure. */
const char* ferry_last_error(void);

/* ---- Types ---- */

typedef enum ferry_type {
  FERRY_INT32,
  FERRY_INT64,
  FERRY_FLOAT,
  FERRY_DOUBLE,
  FERRY_COMPLEX_FLOAT,
  FERRY_COMPLEX_DOUBLE
} ferry_type;
typedef enum ferry_reduction { FERRY_SUM, FERRY_MIN, FERRY_MAX } ferry_reduction;
typedef enum ferry_access { FERRY_READ, FERRY_WRITE } ferry_access;

typedef struct ferry_segment {
  uint64_t id;
} ferry_segment; /* the same value on every rank, and never reused, even by the process's later jobs */
typedef struct ferry_request {
  uint64_t id;
} ferry_request; /* an id of 0 is a request that has completed */
typedef struct ferry_address {
  ferry_segment segment;
  int rank;
  size_t offset; /* bytes */
} ferry_address;

/* A patch of up to 8 dimensions. count[0] is the length of a contiguous row in bytes; for d >= 1 there
 * are count[d] repetitions, stride[d] bytes apart. stride[0] is not used, nor a stride whose count is 1. */
typedef struct ferry_shape {
  int dimensions;
  size_t count[8], local_stride[8], remote_stride[8];
} ferry_shape;

/* One piece of a vector transfer. offset is added to the offset of the call's address. */
typedef struct ferry_piece {
  void* local;
  size_t offset, bytes;
} ferry_piece;

/* The addresses of a gather or a scatter: the i-th is offsets[i] bytes into the part of ranks[i]. */
typedef struct ferry_addresses {
  ferry_segment segment;
  const int* ranks;
  const size_t* offsets;
  size_t count;
} ferry_addresses;

/* ---- The job ---- */

/* Joins the job that `ferry run` started. Started without a launcher, a program is a job of one rank.
 * As one of several that mpirun or srun started, it gets FERRY_ERR_ARGUMENT unless FERRY_SEPARATE_JOBS is on.
 * ferry_mpi.h adds ferry_init_mpi(MPI_Comm). A child that a rank forks is outside the job. */
ferry_status ferry_init(void);

/* How another launcher's processes can talk to each other for the length of ferry_init_with. */
typedef struct ferry_bootstrap {
  size_t size; /* sizeof(ferry_bootstrap) */
  int rank, ranks;
  void* context;
  /* Collective; both return 0 on success. allgather fills `all` with `bytes` from each rank, in rank order. */
  int (*allgather)(void* context, const void* mine, void* all, size_t bytes);
  int (*broadcast)(void* context, void* data, size_t bytes, int root);
} ferry_bootstrap;
/* Collective. Finds the nodes and starts one agent on each. If a setting is mistyped or an agent cannot start on any
 * rank, every rank gets that error. */
ferry_status ferry_init_with(const ferry_bootstrap* bootstrap);

/* Collective, and a barrier. Finishes the caller's gets, and frees every segment. A rank that exits without it has
 * failed. Gives FERRY_ERR_LOST if a request that is still open has met lost memory; the job has ended all the same. */
ferry_status ferry_finalize(void);
int ferry_rank(void);        /* -1 outside a job */
int ferry_size(void);        /* failed ranks included; 0 outside a job */
int ferry_node_of(int rank); /* where the rank was started, counted from 0; -1 if there is no such rank */

/* ---- Segments ---- */

/* How floating-point accumulates are summed. Integer sums wrap round, are exact in any order, and always merge.
 * A sum that is no number is always the same quiet NaN, whatever sign or payload its terms had.
 * The others are off by default, since exact sums need a range and relaxed ones vary. Choose exact sums for results
 * that must repeat, and either for hot blocks. On 16 nodes of 16 ranks, merging raised one hot block from 14,000 to
 * 381,000 accumulates/s (journal/mirror-operations-or-bytes.md). journal/hot-blocks-at-scale.md has the gain of a
 * phase, and journal/packing.md that of packing exact sums. */
typedef enum ferry_sums {
  FERRY_SUMS_SERIAL, /* one at a time: the bits of some serial order, on either path */
  /* Both terms of every sum are rounded to a multiple of quantum: they merge, and the bits never vary. Sums must stay
   * below 2^53 quanta (2^24 for floats), or the next flush warns with FERRY_ERR_INEXACT. If the writer fails first, the
   * survivors are warned. A put or a direct store has no type, so what it stores is read back unchanged until the
   * first accumulate into that element rounds it. */
  FERRY_SUMS_EXACT,
  FERRY_SUMS_RELAXED /* they merge, and the caller accepts that rounding depends on how */
} ferry_sums;
/* `unmirrored` halves the memory, and a flush waits for no mirror. On a busy machine, an accumulate of 8 bytes into the
 * caller's own memory took 0.073 microseconds against 0.89 (journal/stalled-ranks.md). It is off because one crash then
 * loses fenced data. Set it for what can be computed again. See journal/addressing.md. */
typedef struct ferry_alloc_options {
  size_t size;    /* sizeof(ferry_alloc_options); in every other field zero means the default */
  int unmirrored; /* one copy, which never moves: it waits for a paused node, and is lost with a failed one */
  ferry_sums sums;
  /* A power of two. For exact sums the default is 2^-30. With other sums it declares a precision, and changes no value:
   * multiples of it travel packed, in puts, gets and repairs, and whatever lies near other values travels whole. That
   * halves the bytes of integrals at 2^-33. It is off because the program must round them. Set it for read-only data on
   * several machines. See journal/precision.md. */
  double quantum;
} ferry_alloc_options;

/* Rounds `count` local floating-point elements to the nearest multiples of `quantum`, a power of two, as the terms of
 * an exact sum are. No result is -0, which would not pack. It needs no job. */
ferry_status ferry_round(void* values, size_t count, ferry_type type, double quantum);

/* Collective. Sizes may differ between ranks and may be 0; options may be NULL, and must agree. Memory is zeroed,
 * aligned to 4096 bytes and reserved, the mirror's too. If any rank's part is refused, every rank gets that error. */
ferry_status ferry_alloc(size_t bytes, const ferry_alloc_options* options, ferry_segment* segment);
/* The same among `count` distinct ranks, the caller included, who all pass the same set. Only they take part in it and
 * in freeing and sealing it, and only they can use it. Groups that share no rank may allocate at the same time.
 * A member whose set is malformed, or who passes a bad handle to a later call of the group, cannot know who the others
 * are. It is refused at once, and they get FERRY_ERR_ARGUMENT after FERRY_TIMEOUT, unless it has made the right call by
 * then. Members whose sets differ are in different groups. They wait until the others make the same call, fail, or
 * enter a collective of the whole job, such as ferry_finalize. The last gives them FERRY_ERR_ARGUMENT. If groups wait
 * for each other, at least one of them gets FERRY_ERR_ARGUMENT. A malformed set that names every rank is taken for the
 * whole job's: that call waits for the others, and all get FERRY_ERR_ARGUMENT. */
ferry_status ferry_alloc_group(const int* ranks, int count, size_t bytes, const ferry_alloc_options* options,
                               ferry_segment* segment);
/* Collective, and a barrier. Here and below, one rank's bad handle refuses the call on every rank of the job; but the
 * handle of a group's segment that the caller does not have is refused without entering. */
ferry_status ferry_free(ferry_segment segment);
/* Collective, and a barrier. A sealed segment refuses writes, so nodes may cache it and read either copy.
 * While any rank has an access to the segment open, freeing it or beginning an accumulate-only phase gives
 * FERRY_ERR_STATE on every rank. So does sealing it, if that is a FERRY_WRITE access. */
ferry_status ferry_seal(ferry_segment segment);
/* The same, and gets from the segment wait for no other machine's word. In return, once any rank of the job has failed
 * since this call, ferry_unseal gives FERRY_ERR_STATE on every rank. The segment can still be read, saved and freed.
 * Sealing it again changes nothing. In a job that calls ferry_catch_up, a group's segment gets an ordinary seal. */
ferry_status ferry_seal_firmly(ferry_segment segment);
ferry_status ferry_unseal(ferry_segment segment); /* First waits for the caller's gets from it. */
/* Collective, and a barrier: the twin of sealing, for sums that many nodes add to. In between, the segment takes only
 * accumulates, so each node may add up those to hot blocks in mirrored memory of its own. That applies to integer and
 * relaxed sums, and to exact ones with FERRY_PHASE_EXACT=on, which vouches that they stay in range whichever terms are
 * left out. No element may be added to as two different types. Flushes make accumulates as safe as ever,
 * and the end makes them visible: each exactly once, those of failed ranks included. The end warns of an exact sum that
 * has left its range. If every copy of some partial sums is gone, it gives FERRY_ERR_LOST, and so do the blocks of
 * 64 KiB that they were for. */
ferry_status ferry_accumulate_begin(ferry_segment segment);
ferry_status ferry_accumulate_end(ferry_segment segment);
/* The size of one rank's part. It is 0 for a rank that had failed before the allocation, or is outside its group. */
ferry_status ferry_segment_size(ferry_segment segment, int rank, size_t* bytes);
/* Names the segment for ferry status, ferry top and the profile (docs/profile.md), in at most 64 bytes of UTF-8. It is
 * not collective, so each rank should give the name. Saves do not keep it. NULL or "" takes it away. */
ferry_status ferry_segment_name(ferry_segment segment, const char* name);

/* Optional local buffers that the agent can reach. They are aligned to 4096 bytes, and a get into whole pages of one
 * saves the copy through a bounce buffer. One that outlasts the job keeps its address and bytes, as ordinary memory,
 * and can still be freed. A fork copies them for the child as it begins, so the child may miss what other threads store
 * during it. The child may not touch one that was allocated during the fork, or any if there is no memory to copy,
 * or in a handler that runs before fork has returned, or after _Fork. */
ferry_status ferry_buffer_alloc(size_t bytes, void** buffer);
ferry_status ferry_buffer_free(void* buffer);

/* ---- Transfers ----
 *
 * With request == NULL a call returns when the local buffer is free again (put, accumulate) or filled (get).
 * Otherwise it returns once accepted, and ferry_wait marks that moment. A write is accepted whole or not at all, and
 * one that returns FERRY_ERR_TIMEOUT has been copied: its buffer is free. Remote completion takes a flush.
 * A large write therefore needs address space or a file for that copy, and is refused with FERRY_ERR_NO_MEMORY if the
 * process may have neither.
 * A write to unmirrored memory on the caller's node has been applied if it gives FERRY_OK, with a request too, so a
 * load through ferry_pointer sees it. After FERRY_ERR_TIMEOUT that takes a flush.
 *
 * Until a get is complete its buffer is ferry's. If anything else stores there while the data arrives, even another
 * get, the data overwrites that, or else it counts as damage in transit and costs a retry.
 *
 * The local buffer may overlap the remote bytes, as it can through ferry_access_begin and ferry_pointer. The call then
 * acts as if it read all of its source before it wrote anything, like memmove, and makes a private copy to do so.
 *
 * An accumulate adds *scale times each element; scale points to one element, and NULL means 1. Its lengths are whole
 * elements, and its remote offsets and strides are aligned like the type (like one component, if it is complex). */
ferry_status ferry_put(ferry_address to, const void* from, size_t bytes, ferry_request* request);
ferry_status ferry_get(void* to, ferry_address from, size_t bytes, ferry_request* request);
ferry_status ferry_accumulate(ferry_address to, const void* from, size_t bytes, ferry_type type, const void* scale,
                              ferry_request* request);
ferry_status ferry_put_strided(ferry_address to, const void* from, const ferry_shape* shape, ferry_request* request);
ferry_status ferry_get_strided(void* to, ferry_address from, const ferry_shape* shape, ferry_request* request);
ferry_status ferry_accumulate_strided(ferry_address to, const void* from, const ferry_shape* shape, ferry_type type,
                                      const void* scale, ferry_request* request);
/* Pieces apply in order, and may overlap. A get whose buffers overlap goes through a private copy, and is complete when
 * it returns. The array itself is not needed after the call. */
ferry_status ferry_put_vector(ferry_address to, const ferry_piece* pieces, size_t count, ferry_request* request);
ferry_status ferry_get_vector(ferry_address from, const ferry_piece* pieces, size_t count, ferry_request* request);
ferry_status ferry_accumulate_vector(ferry_address to, const ferry_piece* pieces, size_t count, ferry_type type,
                                     const void* scale, ferry_request* request);

/* Accumulates that leave the minimum or the maximum of each element and its term; with FERRY_SUM, the sum. Complex
 * numbers have only that. A minimum or a maximum rounds nothing, takes -0 for less than +0, and gives the one quiet NaN
 * if either is a NaN. An accumulate-only phase refuses it. A task may repeat it, so its segment need be no output. */
ferry_status ferry_combine(ferry_address to, const void* from, size_t bytes, ferry_type type, ferry_reduction reduction,
                           ferry_request* request);
ferry_status ferry_combine_strided(ferry_address to, const void* from, const ferry_shape* shape, ferry_type type,
                                   ferry_reduction reduction, ferry_request* request);
ferry_status ferry_combine_vector(ferry_address to, const ferry_piece* pieces, size_t count, ferry_type type,
                                  ferry_reduction reduction, ferry_request* request);

/* A blocking get, put or accumulate of one element at each address, on any ranks. An element has `bytes`, or the size
 * of the type, and the local ones lie end to end. Addresses may repeat or overlap, and apply in order: of a scatter the
 * last stays, and of an accumulate all count. A write is accepted for all ranks or for none, and a gather that fails
 * stores nothing. A write to bytes on which the caller has an access open gives FERRY_ERR_STATE. */
ferry_status ferry_gather(void* to, ferry_addresses from, size_t bytes);
ferry_status ferry_scatter(ferry_addresses to, const void* from, size_t bytes);
ferry_status ferry_scatter_accumulate(ferry_addresses to, const void* from, ferry_type type, const void* scale);
ferry_status ferry_scatter_combine(ferry_addresses to, const void* from, ferry_type type, ferry_reduction reduction);
/* Either of the last two, with a row of `bytes`, which are whole elements, at each address. Only a sum takes a scale. */
ferry_status ferry_scatter_rows(ferry_addresses to, const void* from, size_t bytes, ferry_type type,
                                ferry_reduction reduction, const void* scale);

/* Whether a get from there is worth starting long before its data is needed. It is if the bytes must come from another
 * node, and the network's round trips take over 0.15 ms or ranks outnumber cores. So it is for sealed bytes on this
 * node that wait for another machine's word, as firmly sealed ones never do. Other gets are quicker if made just in
 * time. This is only a hint, and 0 for an unknown segment or rank. */
int ferry_is_far(ferry_address from);

/* A put of one repeated element. Only the element travels, to the target and to its mirror, so this is the quick way to
 * clear an array. value points to one element, and NULL means zero. bytes is a whole number of elements. It is ordered,
 * flushed, refused and reported like any other put. */
ferry_status ferry_fill(ferry_address to, size_t bytes, ferry_type type, const void* value, ferry_request* request);

/* FERRY_INT32 or FERRY_INT64, aligned. The old value is handed out only once the update is mirrored; old may be NULL.
 * If the call leaves a request, only waiting for it or testing it stores *old; a flush does not. The same goes for
 * ferry_resume's request, after a blocking call has returned FERRY_ERR_TIMEOUT. Operands must fit the type. */
ferry_status ferry_fetch_add(ferry_address at, ferry_type type, int64_t add, int64_t* old, ferry_request* request);
ferry_status ferry_swap(ferry_address at, ferry_type type, int64_t value, int64_t* old, ferry_request* request);
ferry_status ferry_compare_swap(ferry_address at, ferry_type type, int64_t expected, int64_t value, int64_t* old,
                                ferry_request* request);

/* A request that completes, or is abandoned, gets the id 0. */
ferry_status ferry_wait(ferry_request* request); /* after FERRY_ERR_TIMEOUT the request is still live */
/* Gives FERRY_ERR_TIMEOUT while the request's tests have seen no piece done for FERRY_TIMEOUT. It is still live. */
ferry_status ferry_test(ferry_request* request, int* done);
ferry_status ferry_abandon(ferry_request* request); /* gives the buffer back; a write still goes ahead */
ferry_status ferry_resume(ferry_request* request);  /* the request of this thread's blocking atomic that timed out */

/* Waits until one of the requests is complete, and gives its index and its status. Each is given once, also one whose
 * id was 0 from the start, and then has the id FERRY_REQUEST_REPORTED, which every call takes for complete. *index is
 * -1 once all have that id, and after a timeout or a refusal. */
#define FERRY_REQUEST_REPORTED UINT64_MAX
ferry_status ferry_wait_any(ferry_request* requests, int count, int* index);
/* Completes all, and gives the worst status, and each one's in `statuses` unless that is NULL. After FERRY_ERR_TIMEOUT
 * or a refusal nothing has changed. */
ferry_status ferry_wait_all(ferry_request* requests, int count, ferry_status* statuses);

/* ---- Signals: docs/signals.md has examples ---- */

typedef enum ferry_signal_op { FERRY_SIGNAL_SET, FERRY_SIGNAL_ADD } ferry_signal_op;
typedef enum ferry_comparison { FERRY_EQ, FERRY_NE, FERRY_GT, FERRY_GE, FERRY_LT, FERRY_LE } ferry_comparison;
#define FERRY_ANY_RANK (-1)
#define FERRY_FOREVER 1e300

/* A put, which then sets the signal to `value`, or adds that. Whoever sees the signal sees the data, and the rank's
 * earlier writes to that target, through any failover. Both are accepted, or neither. The signal is an aligned
 * FERRY_INT64 on the same rank, in any segment, outside the data. FERRY_ERR_STATE refuses the call while this rank has
 * an access open on the signal, or between the first and the last byte that the data goes to. */
ferry_status ferry_put_signal(ferry_address to, const void* from, size_t bytes, ferry_address signal, int64_t value,
                              ferry_signal_op op);
ferry_status ferry_put_signal_strided(ferry_address to, const void* from, const ferry_shape* shape,
                                      ferry_address signal, int64_t value, ferry_signal_op op);
ferry_status ferry_put_signal_vector(ferry_address to, const ferry_piece* pieces, size_t count, ferry_address signal,
                                     int64_t value, ferry_signal_op op);
/* Sleeps until an aligned FERRY_INT32 or FERRY_INT64, on any rank, compares so with `value`. It sees what a get would,
 * and fails as one does. *seen is the last value that it saw, unless that is NULL. It gives FERRY_ERR_TIMEOUT after
 * `seconds`, so 0 looks once. It gives FERRY_ERR_DEAD_RANK if `sender` is dead and nothing that it wrote has brought
 * the value. FERRY_ANY_RANK stands for all that have the segment, but those whose death the program has been shown, by
 * a collective's status or by asking ferry_rank_failed.
 * FERRY_ERR_STATE refuses a sealed word, or one under a write access of this rank. */
ferry_status ferry_wait_until(ferry_address word, ferry_type type, ferry_comparison comparison, int64_t value,
                              int sender, double seconds, int64_t* seen);
/* Whether the rank has no process in the job, as far as this node has heard. Ranks may differ on that. */
int ferry_rank_dead(int rank);

/* ---- Completion ---- */

/* On FERRY_OK every earlier write of this rank to the target is visible to everyone, and in two whole copies. So the
 * call waits for a repair of that memory, or for a silent node if no other has room. A warning, or
 * FERRY_ERR_LOST, about such a write is reported by the first flush, fence or collective that covers it. Flushes,
 * fences and collectives go on giving FERRY_ERR_UNPROTECTED until the memory has a mirror again, and while one more
 * crash could take the job's event log away, or both copies share a zone or a machine since the others lack room. */
ferry_status ferry_flush(int rank);
ferry_status ferry_fence(void); /* every target */

/* A collective begins with a fence, and can time out only there, before it has entered: call it again.
 * Once entered, all survivors get the same outcome and the same failed ranks. That outcome is the worst that any
 * survivor's fence met, so FERRY_ERR_LOST too means that the collective itself was carried out. Once a rank is
 * reported as failed, nothing more that it wrote will appear. Ranks whose calls differ all get FERRY_ERR_ARGUMENT.
 * If one rank has no memory for its share, all get FERRY_ERR_NO_MEMORY, and nothing has changed. That never happens
 * to a barrier, to ferry_free or ferry_finalize, or to the end of a phase or of a pool. */
ferry_status ferry_barrier(void);
/* Combines the values of the ranks not reported as failed. Complex values have no minimum or maximum,
 * and one NaN makes either NaN. It works on a copy. If any rank has no room for that, all get FERRY_ERR_NO_MEMORY and
 * keep their values. */
ferry_status ferry_allreduce(void* values, size_t count, ferry_type type, ferry_reduction reduction);
/* Copies the root's bytes to every other rank. If the root is reported as failed, now or earlier, every survivor gets
 * FERRY_ERR_LOST and keeps its bytes; ferry_rank_failed(root) tells that from a loss that the opening fence found. */
ferry_status ferry_broadcast(void* data, size_t bytes, int root);
/* Fills `all` with `bytes` from each rank, in the order of the ranks. The block of one that is reported as failed is
 * zeros. `mine` may lie within `all`. Like a reduction, these two may need room for a copy of their result. */
ferry_status ferry_allgather(const void* mine, void* all, size_t bytes);
/* The same four among a group, under the rules of ferry_alloc_group. The root is a rank of the job, and a member.
 * An allgather's blocks are in the order in which the caller lists the members. docs/collectives.md has examples. */
ferry_status ferry_barrier_group(const int* ranks, int members);
ferry_status ferry_allreduce_group(const int* ranks, int members, void* values, size_t count, ferry_type type,
                                   ferry_reduction reduction);
ferry_status ferry_broadcast_group(const int* ranks, int members, void* data, size_t bytes, int root);
ferry_status ferry_allgather_group(const int* ranks, int members, const void* mine, void* all, size_t bytes);
/* Whether the last collective that the rank belongs to went without it. A newcomer that joins a pool is first counted
 * at the pool's end. */
int ferry_rank_failed(int rank);

/* ---- Tasks that count exactly once, whoever fails ----
 *
 *     ferry_tasks_begin(count, &fock, 1, &pool);
 *     while (ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0) { get; compute; accumulate; }
 *     ferry_tasks_end(pool);
 *
 * A task is finished when its thread calls ferry_tasks_next again. One that is left unfinished, as by a rank that
 * fails, is run again by one that lives. Each of its accumulates into the outputs counts once all the same, provided
 * that every run makes the same ones in the same order. Two are the same if they add one type to the same bytes of the
 * target, whatever their shapes, pieces and buffers; one that adds to a byte twice must also keep its own order. A run
 * that is seen to differ gets FERRY_ERR_TASK. Values are not compared: each element is that of one run or another.
 * Nothing else that a task does is protected, so it should only read, compute and add to the outputs.
 *
 * The loop need not look at statuses. Either the sums are right, or ferry_tasks_end says that they are not:
 *  - In a thread that has a task, a call that times out repeats itself for FERRY_GIVE_UP, and a transfer, atomic, lock
 *    or access that lacks memory for FERRY_TIMEOUT. The pool's own calls repeat their timeouts too. Other threads'
 *    calls do not. If FERRY_TIMEOUT is set and FERRY_GIVE_UP is not, nor does a task's call whose target is silent.
 *  - If a transfer, atomic, lock, unlock, wait, test, flush, fence, access, pointer, new buffer or read of a save fails
 *    all the same, in any thread, before the loop is over, the rank adds nothing more and takes no further task. The
 *    pool then ends on every rank with FERRY_ERR_LOST if that was the error, and with FERRY_ERR_TASK otherwise.
 *    It does so even if that rank has died meanwhile. So the call first tells the pool or the event log, and waits
 *    until one answers. If its node is known to be lost first, it ends the process with 1.
 *  - If FERRY_TIMEOUT is set and FERRY_GIVE_UP is not, it does not wait for them. The pool then ends with FERRY_ERR_TASK
 *    if a node is lost and no launcher can say how its ranks' calls had fared, as when a machine loses power.
 *
 * Any number of threads may call ferry_tasks_next at once, and each gets tasks of its own. One pool is open at a time,
 * and no rank may enter another collective between its first ferry_tasks_next and ferry_tasks_end. */
typedef struct ferry_tasks {
  uint64_t id;
} ferry_tasks;

/* Collective, and a barrier. Makes a pool of the tasks 0 to count - 1, at most 2^55 of them, and begins an
 * accumulate-only phase on each output. There may be any number of outputs, with any kind of sums; a group's segment is
 * refused. An output takes accumulates only from threads that have a task, and gives others FERRY_ERR_STATE.
 * Every node sets memory aside for the pool's receipts; if one cannot, all ranks get FERRY_ERR_NO_MEMORY.
 * If any output is unmirrored, no task is run again: one left unfinished gives FERRY_ERR_TASK. */
ferry_status ferry_tasks_begin(int64_t count, const ferry_segment* outputs, int output_count, ferry_tasks* pool);
/* For a program that looks at every status itself, in all threads. In this pool the rank's calls then give their
 * statuses after FERRY_TIMEOUT, and a failure does nothing to the pool. An accumulate into an output that times out is
 * accepted, unless it gives FERRY_ERR_UNREACHABLE. This is not collective, and must come before the rank's first
 * ferry_tasks_next. It is off by default because an error that is passed over then makes wrong sums. Call
 * it if tasks make up for lost input or a lack of memory, or if other threads go on after their errors. See
 * journal/errors-in-tasks.md. Without it, a transfer, wait or fence in the pool does not give FERRY_ERR_EXPELLED, but
 * ends the process with 1. */
ferry_status ferry_tasks_unwatch(ferry_tasks pool);
/* Lets each thread of this rank go on while the writes of up to `depth` of its earlier tasks are not yet durable, at
 * most 1024. ferry_tasks_next is then no fence. Nor does a flush cover accumulates into the outputs, unless the program
 * has called ferry_admit. Those for memory that does not answer are kept back, in at most four times FERRY_STAGING.
 * That hides fences, and keeps the rank at work during a repair. It is not collective. It is off by default because a
 * rank that fails leaves all those tasks to be run again, and a repair takes longer on links that stay full. Call it if
 * tasks take less than a second, with as many as a thread runs in ten. See journal/running-ahead.md. */
ferry_status ferry_tasks_run_ahead(ferry_tasks pool, int depth);
/* Fences the thread's last task, and claims another from the pool's shared counter. Gives -1 once every task has
 * counted; until then it waits, like a collective, for the other ranks and threads, and hands out what they left
 * unfinished. Failed ranks are no error here, and warnings are kept for ferry_tasks_end. After FERRY_ERR_TIMEOUT or
 * FERRY_ERR_UNREACHABLE, call it again: no task is skipped. With any status but FERRY_OK, *task is -1.
 * After any other error the thread holds no task, and the others go on without it. FERRY_ERR_NO_MEMORY says that there
 * is no room for one more thread to hold a task.
 * FERRY_ERR_TASK comes in place of the final -1, on every rank, if a task differed or was begun 3 times in vain
 * on nodes that were neither warned nor lost, or seems to be what crashes its nodes; if unfinished tasks were at two
 * deaths and the job cannot afford a third; or if a call failed. So does FERRY_ERR_LOST. */
ferry_status ferry_tasks_next(ferry_tasks pool, int64_t* task);
/* Collective, and a barrier. Ends the pool and its phases, so that the sums are visible; unless it times out, and must
 * be called again. FERRY_ERR_RANKS_FAILED says that ranks failed since the pool began, and the sums are complete all
 * the same. After FERRY_ERR_TASK or FERRY_ERR_LOST they are not. Here, as in ferry_finalize, FERRY_ERR_INEXACT comes
 * first. The next collective then reports the failed ranks.
 * A rank may come here without having been given -1. Its unfinished tasks are then run again by the ranks that are
 * still in the loop. If none is, and tasks remain, the end gives FERRY_ERR_TASK. One thread calls this, once the rank's
 * others have returned from their last ferry_tasks_next. */
ferry_status ferry_tasks_end(ferry_tasks pool);

/* Leaves the thread's task unfinished, if it has one, so that it is run again. A thread that quits the loop must call
 * this, or exit, if other threads of its rank go on, since they would wait for it; and before it adds to an output
 * again, which would count as a part of the task. Any number of tasks may be given back, but the same one only twice.
 */
ferry_status ferry_tasks_give_back(ferry_tasks pool);
/* From now on this rank claims no new task, though it still runs unfinished ones again. Once every rank has stopped,
 * the pool ends early, and exactly the tasks below ferry_tasks_report's `claimed` have counted. */
ferry_status ferry_tasks_stop(ferry_tasks pool);

/* What the caller's rank knows. Once ferry_tasks_next has given -1, the two counts are the same on every rank. */
typedef struct ferry_tasks_report {
  size_t size;        /* sizeof(ferry_tasks_report), set by the caller */
  int64_t claimed;    /* the tasks below this have been handed out */
  int64_t repeated;   /* times that a task was handed out again */
  uint64_t waited_ns; /* with no task left to claim: for slower ranks, and for silent ones to be expelled */
} ferry_tasks_report;
ferry_status ferry_tasks_progress(ferry_tasks pool, ferry_tasks_report* report);

/* ---- Saves ---- */

/* Collective, and a barrier. Writes every rank's part, those of failed ranks too, under the folder `path`, which is
 * made if need be. All ranks pass the same path, all machines must reach it, and one job at a time may use it. Unless
 * the call gives an error the save is synced to disk, and has replaced the folder's earlier one. Whatever happens, the
 * folder holds one of the two, whole; so for a moment it needs room for both. Nothing else in the folder is touched.
 * Where a rank has found no save, has failed to get one, or has found another folder under that name, as when its disk
 * was not mounted, a save that the job has not made is replaced only once that rank has opened it. Until then every
 * rank gets FERRY_ERR_DISK. So does a group that would replace a save which other ranks of its job have made, unless
 * they have failed and it has opened that. A read that gives FERRY_ERR_DISK, or a restore that fails for any reason but
 * its arguments, undoes the opening until the same call succeeds.
 * The folder above `path` must exist, here and for FERRY_SAVED_OPTIONAL: its disk may not be mounted.
 * Like other collectives this waits for ranks that have not failed, and for their disks. It is refused during an
 * accumulate-only phase, and while a FERRY_WRITE access to the segment is open.
 * Work that may be half done never replaces a save. If ranks have failed since the previous collective, every rank gets
 * FERRY_ERR_NOT_SAVED in place of FERRY_ERR_RANKS_FAILED. That is reported once, so the next call saves. It is also
 * refused once if no collective of the same ranks has told of a failure among them, for instance because FERRY_ERR_LOST
 * or FERRY_ERR_TASK outranked it. A save whose opening fence finds a loss gives FERRY_ERR_LOST, and neither saves nor
 * counts as that refusal. FERRY_ERR_RANKS_FAILED means that ranks failed later, and it is saved. */
ferry_status ferry_save(ferry_segment segment, const char* path);
/* The same for `count` segments of one group and some of the program's own state, such as the number of the iteration,
 * as one save: a crash leaves all of the old or all of the new. Either may be empty. The state must be the same on
 * every rank, padding included, or every rank gets FERRY_ERR_ARGUMENT. But a newcomer whose state differs from that of
 * the rank that has been there longest gets that alone, and has failed. What differs belongs in a segment. */
ferry_status ferry_save_all(const ferry_segment* segments, int count, const void* state, size_t state_bytes,
                            const char* path);
/* Not collective. For a binding or a library that keeps FERRY_ERR_RANKS_FAILED from its caller: the next save in which
 * this rank takes part gives FERRY_ERR_NOT_SAVED on every rank, so that the program hears of the failure first.
 * A group's refusal counts only for that group; the whole job's counts for all. */
ferry_status ferry_refuse_next_save(void);
/* Collective, in this job or a later one with as many ranks, on any number of nodes. Allocates a segment with the
 * sizes, options and bytes of the one that was saved, for failed ranks too. It belongs to the whole job, and is not
 * sealed. A save that is missing, cut short or altered gives FERRY_ERR_DISK on every rank. The segment's id is 0 unless
 * it was made, which tells a FERRY_ERR_LOST of this memory from one that the opening fence found. */
ferry_status ferry_restore(const char* path, ferry_segment* segment);

/* An open save, which belongs to the library. Its segments are counted from 0, in the order in which they were given.
 * It never shows a later save: once one has replaced it, reads give FERRY_ERR_DISK. */
typedef struct ferry_saved {
  int ranks; /* of the job that saved it */
  int segments;
  const void* state; /* aligned as by malloc */
  size_t state_bytes;
} ferry_saved;
/* Both flags are off by default, and neither has a gain to measure. The first suits a program that starts afresh if it
 * finds no save, but hides a mistyped path. The second suits a tool outside the job, but ranks that open alone may get
 * different saves. journal/checkpoints.md has the second; the first has no entry of its own. */
enum {
  FERRY_SAVED_OPTIONAL = 1, /* a folder without a finished save gives NULL and no error; a damaged save still fails */
  FERRY_SAVED_ALONE = 2     /* not collective, and needs no job */
};
/* Collective, in a job of any size: every rank gets the same save, or the same error and NULL. */
ferry_status ferry_saved_open(const char* path, int flags, const ferry_saved** saved);
/* Collective. ferry_restore, for one of its segments. */
ferry_status ferry_saved_restore(const ferry_saved* saved, int index, ferry_segment* segment);
/* The rest are local, and need no job. `rank` is one of the job that saved. Whatever is read is checked, and after
 * FERRY_ERR_DISK the buffer holds garbage. The caller sets options->size. */
ferry_status ferry_saved_size(const ferry_saved* saved, int index, int rank, size_t* bytes);
ferry_status ferry_saved_options(const ferry_saved* saved, int index, ferry_alloc_options* options);
ferry_status ferry_saved_read(const ferry_saved* saved, int index, int rank, size_t offset, void* into, size_t bytes);
void ferry_saved_close(const ferry_saved* saved); /* It may be NULL. */

/* ---- Ranks that come back ----
 *
 *     ferry_declare_inputs(files, count);
 *     ferry_init();
 *     ferry_catch_up(path, &saved);
 *     if (saved) { ferry_saved_restore(saved, 0, &a); memcpy(&step, saved->state, sizeof step); }
 *     else ferry_alloc(bytes, NULL, &a);
 *     ferry_saved_close(saved);
 *     for (; step < steps; ++step) {
 *       ferry_admit(&a, 1, &step, sizeof step);
 *       a pool, barriers, ferry_save_all, or anything else;
 *     }
 *
 * Once a program has called ferry_admit, `ferry run` starts it again for a rank that has failed, or whose machine comes
 * late. Such a newcomer waits in ferry_init until there is a way in, or exits there with 0 if the job ends first. It
 * has the rank's number and its memory, but no mutex, access, request or buffer of the earlier process.
 * If all ranks have failed, it is an heir, of which ferry_rank_dead is true: it may read what they left, and exits at
 * ferry_admit. Nothing can change any more, so its ferry_wait_until gives FERRY_ERR_DEAD_RANK after one look. So does a
 * get, with its bytes, once it has only repeated gets for FERRY_GIVE_UP. docs/coming-back.md has examples. */

/* Names files and folders that the program reads; a count of 0 says that there are none. Under `ferry run --survive`
 * every rank must declare the same ones before its first ferry_admit, by such calls or by FERRY_INPUTS. This is not
 * collective, and reads all of them. So call it before ferry_init, and before reading them yourself. */
ferry_status ferry_declare_inputs(const char* const* paths, int count);
/* Call it before any other collective. A newcomer gets the job's latest entry point in the form of a save:
 * ferry_saved_restore then gives it the very segments that the others use, sealed or in a phase as they are, and is not
 * collective; ferry_saved_read is refused. For other ranks this is ferry_saved_open with FERRY_SAVED_OPTIONAL. If
 * `path` is NULL, they get NULL at once. Without this call, collectives give FERRY_ERR_STATE in a job that has begun
 * on fewer machines than its most. If the state had no room, an heir gets FERRY_ERR_LOST, and a save that has the
 * segments but no state. */
ferry_status ferry_catch_up(const char* path, const ferry_saved** saved);
/* Collective, and a barrier: an entry point. It names all that a newcomer needs to go on from here, as ferry_save_all
 * does, and lets in those that wait. Members of a group name its segment in one position, where other ranks pass their
 * own group's, or the id 0. If the next collective is ferry_tasks_begin, and no rank writes before it, newcomers also
 * join that pool while it lasts; until its end, other collectives then give FERRY_ERR_STATE. A rank that has a
 * ferry_pointer counts as writing.
 * It lets nobody in if it has to report ranks that failed before the call, so that ferry_rank_failed still names them.
 * The job's first entry point also reports the ranks whose machines have yet to come.
 *
 * A newcomer must come here with the segments and state that it was given. On the way it may read, and its barriers
 * return at once, as does a seal or a phase that changes nothing. Any write or other collective gives it
 * FERRY_ERR_STATE, and other arguments FERRY_ERR_ARGUMENT. It has then failed, and the job goes on without it.
 * FERRY_ERR_STATE also comes if its inputs differ from the job's, and to the first ranks if theirs are undeclared,
 * differ, cannot be read, or have changed since those ranks started.
 * A store through a ferry_pointer kills it with SIGSEGV. */
ferry_status ferry_admit(const ferry_segment* segments, int count, const void* state, size_t state_bytes);
/* Whether the caller is a newcomer that has not passed ferry_admit yet, and should skip what the others did before. */
int ferry_is_newcomer(void);

/* ---- Direct access ---- */

/* Load and store directly: in place where this node serves the range, otherwise in a private copy. A write access to
 * mirrored memory always takes a copy, so that its stores die with the rank. If this node serves the range, and the
 * caller's copies for writing would take more than half of the machine's spare memory, it gives FERRY_ERR_NO_MEMORY.
 * Beginning counts as a get of the range, and ending a FERRY_WRITE access as a put. Others may work on
 * neighbouring bytes meanwhile, but not on these: order that with a barrier or a mutex.
 * If ending returns FERRY_ERR_UNREACHABLE the access is still open, though some of its stores may have been put: end it
 * again.
 *
 * The rank itself may go on using those bytes, with the same results in place and in a copy:
 *  - Its gets, accumulates and atomics see its stores, and its writes show in its open accesses when they return. No
 *    write lands on a later store. But one that gives FERRY_ERR_TIMEOUT may be missing from a FERRY_READ access.
 *  - It may open them again, from any thread, and end the accesses in any order. A store reaches the other write
 *    accesses with the rank's next call on those bytes, and read accesses when its own access ends. Until that call,
 *    store to an element through one pointer only. Threads that store at once keep to different aligned 8-byte words.
 *  - FERRY_ERR_STATE refuses an accumulate or an atomic on an element that an access covers only in part, and the
 *    locking or unlocking of a mutex that lies under a write access. */
ferry_status ferry_access_begin(ferry_address at, size_t bytes, ferry_access access, void** pointer);
ferry_status ferry_access_end(void* pointer);

/* A pointer that lasts until the segment is freed. The segment must be unmirrored, since no mirror would hear of the
 * stores, and the rank must be on the caller's node. Order loads and stores with collectives. */
ferry_status ferry_pointer(ferry_address at, void** pointer);

/* ---- Mutexes ---- */

/* A mutex is a zeroed, aligned 8-byte word of exposed memory. Unlocking begins with a fence.
 * Taking it over from a failed rank gives FERRY_ERR_RANKS_FAILED, with the mutex held. So does taking one that was
 * locked when its segment was saved. Any thread of the holder may unlock it.
 * Locking waits while the mutex changes hands, and each new hold has a timeout of its own. A rank that has kept another
 * waiting lets it in before it locks again, for at most 0.5 s. What the caller must do when a call runs out of time:
 *  - ferry_lock gave FERRY_ERR_UNREACHABLE, as it does once every attempt for FERRY_TIMEOUT has found the same live rank,
 *    or one has had no answer. Nothing is held, now or later: call again, or give up.
 *  - ferry_unlock gave that, or FERRY_ERR_TIMEOUT. The mutex may still be held, but must not be relied on: the same
 *    thread must call ferry_unlock until it gives another status. */
ferry_status ferry_lock(ferry_address mutex);
ferry_status ferry_unlock(ferry_address mutex);
/* As ferry_lock, but it waits for no live holder, and gives way to a thread of its rank that has waited for long.
 * *taken says whether the call took the mutex, whatever the status. */
ferry_status ferry_try_lock(ferry_address mutex, int* taken);

/* ---- Counters ---- */

/* Totals for the caller's node since the job began. */
typedef struct ferry_counters {
  size_t size;                       /* sizeof(ferry_counters), set by the caller */
  uint64_t agent_cpu_ns;             /* user and kernel time of the node's agent */
  uint64_t requests_served;          /* gets and writes that the agent served as a primary */
  uint64_t bytes_sent;               /* by the agent, mirroring included */
  uint64_t cache_hits, cache_misses; /* blocks of sealed segments on other nodes */
  uint64_t merges;                   /* accumulates that were added into another before they travelled */
  uint64_t retries;                  /* times that unconfirmed operations were sent again */
  uint64_t failovers;                /* shards, in the whole job, that were taken over or lost their mirror */
  uint64_t shards_at_risk;           /* shards, in the whole job, that are waiting for a mirror right now */
  uint64_t bytes_received;           /* by the agent, mirroring included */
} ferry_counters;
ferry_status ferry_node_counters(ferry_counters* counters);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif
#endif
