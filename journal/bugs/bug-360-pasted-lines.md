# A paste at a prompt was cut at its first line

A prompt now takes all of a paste, `post` asks before it sends, and nothing that was pasted is left for the shell.

## How it showed

Two lines were pasted at the prompt of `post`. The first was published. The shell ran the second, and saved it in its history. A wrapped invitation did the same at `join`.

## Cause

The prompt read one line, and the terminal kept the rest for whoever read next.

## Options

| | Why not |
| --- | --- |
| Bracketed paste alone | Not every terminal has it |
| Read until the keyboard is quiet, alone | A paste over a slow link can pause for longer than any wait that a typist would accept |
| Stay in the terminal's line mode | A last line with no end cannot be read, and would join the next answer |
| The line editor in `x/term` | It has no way to hand over a line that has not ended |

These were weighed by reading, and not built.

## Fix

A prompt reads keys itself. An answer ends once it has a line's end, no bracketed paste is open, and 250 ms have been quiet. One rule covers slow pastes:
**a prompt is left only with an answer that the command can use, or with Ctrl-C.** `post` adds further lines to the text until it is told `send` or `no`.
`join` reads until the checksum is right. A passphrase that is wrong, short or of several lines is asked for again. As a command ends, it drops what is unread.

## Cost

250 ms after each answer, and at the end. One more word to type for each post. Ctrl-Z does nothing at a prompt.

What is left: with no bracketed paste, lines that arrive over 250 ms after a usable answer, and after the command has ended, still reach the shell. For `post`, that takes a pasted
line that is just `send` or `no`. Only Linux was tried.

## Tests

`prompt_linux_test.go` in `cmd/internal/cli` runs the program in a pseudo-terminal, and counts the bytes that are left in it.
