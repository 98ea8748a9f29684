# A joined pool's added input was accepted, and arrived late

- **Found by** a tester of the area `workers`, which was a model.
- **Symptom.** A pool's input file gained a weight between two launches, while another worker streamed. The resumption delivered that
  weight after 30 requests that should have followed it, with status 0.
- **Cause.** Commit `b62b6d3` kept one flag for a concurrent worker. The streaming worker set it, so the hook's own thread also passed
  the new message of the pool, which had ended.
- **Fix.** That change is undone, so the launch is refused. This reopens `worker-blocks-hook-thread.md`.
- **Test.** `main_thread_waits_for_a_new_message_of_a_joined_pool_beside_a_concurrent_worker`.
