# Validate hangs on guessed state

- **Found by:** An independent, model-run test of the commands.
- **Symptom:** `validate` never ended on a log that is wrong at line 6, if later lines had states in which a step is very expensive.
- **Cause:** Each chunk of lines is evaluated from the state that the log claims before it, and all chunks were awaited.
- **Fix:** The caller follows the chunks in order, and waits only for one whose guess is right. The first wrong guess stops the others.
- **Test:** `validated_values::a_logged_state_after_the_rejected_line_is_not_awaited`.
- **Cost:** After a wrong guess, the unfinished chunks of that batch are applied in order. A correct log of 400,000 lines took 2.0 s before
  and after, in a development build.
