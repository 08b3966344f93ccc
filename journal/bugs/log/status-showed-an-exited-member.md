# A status showed an exited member as current

`cluster status` reported what the last heartbeat had seen. For up to 200 ms after a member exited or restarted, it was still current, so a rolling restart could go on to the next member too early. A test that waited for a restarted member failed in that window.

The leader now polls each current member for a status. A closed connection or an unconfirmed incarnation counts at once. A silent member is awaited for one heartbeat, and keeps its state until its lease ends: a shorter limit would report slow members as down.

Test: `a_member_is_not_current_in_the_first_status_after_its_exit`.
