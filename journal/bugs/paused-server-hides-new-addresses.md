# A paused server hides the new addresses of the others (open)

**Found by** a model that tested the fixes for restored servers, and did not write them.

**How it showed.** One of four servers is paused. The other three restart on new ports, with a rendezvous directory, while a program opens. That open still
blocks at its deadline of 25 s, although a new client is served. If the fourth server is killed instead, the open takes 2.8 s.

**Cause.** Not confirmed. The guess is that the client does not read the rendezvous directory again while one known address accepts connections, as the kernel
of a paused server does.

**No fix has been tried.** `paused_server_hides_new_addresses.py` is expected to fail.
