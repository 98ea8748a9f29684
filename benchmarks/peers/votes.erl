%% The vote workload on Erlang distribution: 3 nodes with 1,500 processes each, no durability.
%% Votes travel through one batching process for each pair of nodes.
%% The load is closed-loop: an actor sends 25 votes for every 25 that it handles.
-module(votes).
-export([run_benchmark/0, spawn_node_processes/0, get_counts/0]).

-define(NODES, ['node0@127.0.0.1', 'node1@127.0.0.1', 'node2@127.0.0.1']).
-define(ACTOR_COUNT, 4500).
-define(NEIGHBOR_COUNT, 25).
-define(POOL_BYTES, 1048576).
-define(BUCKET_COUNT, 1000).
-define(BUCKETS_PER_LOG_UNIT, 50).
%% Indexes in the counters array; indexes 1..BUCKET_COUNT hold the latency histogram.
-define(SENT, 1001).
-define(HANDLED, 1002).
-define(ORDER_ERRORS, 1003).

run_benchmark() ->
    [connect_nodes(Source, Target, 100) || Source <- ?NODES, Target <- ?NODES],
    start_actors(),
    timer:sleep(1000 * get_parameter("WARMUP_SECONDS")),
    set_phase(measure),
    InitialCount = lists:nth(?HANDLED, sum_counts()),
    io:format("MEASUREMENT_START~n"),
    timer:sleep(1000 * get_parameter("MEASURE_SECONDS")),
    MeasuredCount = lists:nth(?HANDLED, sum_counts()) - InitialCount,
    io:format("MEASUREMENT_END~n"),
    set_phase(drain),
    {Buckets, [SentCount, HandledCount, OrderErrorCount]} = wait_until_drained(100),
    io:format("RESULT {\"measured\":~b,\"sent\":~b,\"handled\":~b,"
              "\"order_errors\":~b,\"send_errors\":0,\"p99_ms\":~.2f}~n",
              [MeasuredCount, SentCount, HandledCount, OrderErrorCount, compute_p99_ms(Buckets)]),
    halt().

spawn_node_processes() ->
    persistent_term:put(counters, counters:new(?ORDER_ERRORS, [write_concurrency])),
    persistent_term:put(pool, rand:bytes(?POOL_BYTES + 200)),
    persistent_term:put(phase, warmup),
    Actors = [spawn(fun start_actor/0) || _ <- lists:seq(1, ?ACTOR_COUNT div 3)],
    Options = [{message_queue_data, off_heap}],
    {Actors, [spawn_opt(fun dispatch_batches/0, Options) || _ <- ?NODES]}.

get_counts() ->
    [counters:get(persistent_term:get(counters), Index) || Index <- lists:seq(1, ?ORDER_ERRORS)].

%% The controller

get_parameter(Name) -> list_to_integer(os:getenv(Name)).

connect_nodes(Source, Target, AttemptCount) when AttemptCount > 0 ->
    case rpc:call(Source, net_adm, ping, [Target]) of
        pong -> ok;
        _ -> timer:sleep(100), connect_nodes(Source, Target, AttemptCount - 1)
    end.

start_actors() ->
    {Actors, Dispatchers} =
        lists:unzip([erpc:call(Node, ?MODULE, spawn_node_processes, []) || Node <- ?NODES]),
    Rows = apply(lists, zip3, Actors),
    Pids = list_to_tuple(lists:append([tuple_to_list(Row) || Row <- Rows])),
    Batchers = maps:from_list(
        [{{Source, Target}, spawn_batcher(Source, lists:nth(Target + 1, Dispatchers))}
         || Source <- [0, 1, 2], Target <- [0, 1, 2], Source =/= Target]),
    lists:foreach(fun(Actor) ->
        Neighbors = [begin
            Receiver = (Actor + 1 + 177 * Index + Index rem 2) rem ?ACTOR_COUNT,
            {Index, element(Receiver + 1, Pids), maps:get({Actor rem 3, Receiver rem 3}, Batchers)}
        end || Index <- lists:seq(0, ?NEIGHBOR_COUNT - 1)],
        element(Actor + 1, Pids) ! {start, Neighbors}
    end, lists:seq(0, ?ACTOR_COUNT - 1)).

spawn_batcher(Source, TargetDispatchers) ->
    {Dispatcher, BatchSize} = {lists:nth(Source + 1, TargetDispatchers), get_parameter("BATCH")},
    spawn_opt(lists:nth(Source + 1, ?NODES),
              fun() -> collect_batch(Dispatcher, BatchSize, 0, []) end,
              [{message_queue_data, off_heap}, {priority, high}]).

set_phase(Phase) -> erpc:multicall(?NODES, persistent_term, put, [phase, Phase]).

sum_counts() ->
    Replies = erpc:multicall(?NODES, ?MODULE, get_counts, []),
    [First, Second, Third] = [Counts || {ok, Counts} <- Replies],
    lists:zipwith3(fun(A, B, C) -> A + B + C end, First, Second, Third).

wait_until_drained(PollCount) ->
    timer:sleep(200),
    case lists:split(?BUCKET_COUNT, sum_counts()) of
        {_, [Sent, Handled, _]} when Handled < Sent, PollCount > 1 ->
            wait_until_drained(PollCount - 1);
        Counts -> Counts
    end.

compute_p99_ms(Buckets) ->
    {Sums, Total} = lists:mapfoldl(fun(Count, Sum) -> {Sum + Count, Sum + Count} end, 0, Buckets),
    BucketIndex = length([Sum || Sum <- Sums, Sum < Total * 0.99]),
    math:exp((BucketIndex + 0.5) / ?BUCKETS_PER_LOG_UNIT) / 1000.

%% The nodes

%% Flushes at BatchSize votes, or as soon as the mailbox is empty.
collect_batch(Dispatcher, BatchSize, Count, Batch) ->
    Timeout = if Count =:= 0 -> infinity; true -> 0 end,
    receive
        Entry when Count + 1 < BatchSize ->
            collect_batch(Dispatcher, BatchSize, Count + 1, [Entry | Batch]);
        Entry ->
            Dispatcher ! lists:reverse([Entry | Batch]),
            collect_batch(Dispatcher, BatchSize, 0, [])
    after Timeout ->
        Dispatcher ! lists:reverse(Batch),
        collect_batch(Dispatcher, BatchSize, 0, [])
    end.

dispatch_batches() ->
    receive Batch -> [Pid ! Vote || {Pid, Vote} <- Batch] end,
    dispatch_batches().

start_actor() ->
    receive {start, Neighbors} ->
        send_votes(Neighbors, 0),
        handle_votes(Neighbors, 1)
    end.

%% VoteNumber counts from 1. The process dictionary holds each neighbor's expected sequence number.
handle_votes(Neighbors, VoteNumber) ->
    receive {NeighborIndex, Sequence, SendTimeUs, <<_:200/binary>>} ->
        Counters = persistent_term:get(counters),
        case put(NeighborIndex, Sequence + 1) of
            Sequence -> ok;
            undefined when Sequence =:= 0 -> ok;
            _ -> counters:add(Counters, ?ORDER_ERRORS, 1)
        end,
        counters:add(Counters, ?HANDLED, 1),
        VoteNumber rem 17 =:= 0 andalso persistent_term:get(phase) =:= measure andalso
            record_latency(Counters, os:system_time(microsecond) - SendTimeUs),
        VoteNumber rem ?NEIGHBOR_COUNT =:= 0 andalso persistent_term:get(phase) =/= drain andalso
            send_votes(Neighbors, VoteNumber div ?NEIGHBOR_COUNT),
        handle_votes(Neighbors, VoteNumber + 1)
    end.

record_latency(Counters, LatencyUs) ->
    counters:add(Counters, 1 + trunc(?BUCKETS_PER_LOG_UNIT * math:log(max(1, LatencyUs))), 1).

send_votes(Neighbors, Sequence) ->
    Payload = binary:part(persistent_term:get(pool), rand:uniform(?POOL_BYTES), 200),
    SendTimeUs = os:system_time(microsecond),
    counters:add(persistent_term:get(counters), ?SENT, ?NEIGHBOR_COUNT),
    [Batcher ! {Pid, {Index, Sequence, SendTimeUs, Payload}} || {Index, Pid, Batcher} <- Neighbors].
