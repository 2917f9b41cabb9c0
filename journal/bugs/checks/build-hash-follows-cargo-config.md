# `runtime build` gave another hash under a folder with a Cargo profile

**Found by** a model that wrote none of the code, on 0.5.0. A `.cargo/config.toml` above the project set `lto`, and the build exited 0.

**Cause.** Cargo's configuration files override the manifest's profile. Only the variables were removed.

**Fix.** The build refuses, and names the file, if one above the project or in Cargo's home sets `profile.release` or `build.rustc`. Overriding them was rejected: a file can set the profile of any single package.

**Test.** `test_a_profile_from_outside_the_project_is_refused` in `tests/test_authoring.py`.
