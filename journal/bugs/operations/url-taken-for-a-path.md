# `snapshot save --out s3://bucket/x` wrote a local folder

- **How it showed.** A model that tried the product as a user got exit code 0, and a folder named `s3:` on the machine that the backup was meant to outlive.
- **Cause.** To the system, a URL is a valid relative path.
- **Fix.** Before parsing, the program gives every option and argument whose type is a path a parser that refuses a URL. So a new option cannot forget it. `./s3://x` still names such a folder.
- **Test.** `no_command_takes_a_url_for_a_path`.
