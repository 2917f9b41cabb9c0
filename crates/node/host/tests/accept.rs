//! A listener without a free file descriptor. The limit binds the whole process, so this file has only one test.

use commonware_runtime::{Listener, Network};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::{
    net::TcpStream,
    path::Path,
    time::{Duration, Instant},
};
use stepwise_host::{Host, HostConfig};

#[test]
fn a_listener_pauses_after_a_failed_accept_and_then_takes_the_caller() {
    let directory = Path::new(env!("CARGO_TARGET_TMPDIR")).join("accept");
    std::fs::create_dir_all(&directory).unwrap();
    // The runtime's metrics raise the limit to its maximum once, in the background, which must not undo this test's.
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: Some(100), maximum }).unwrap();
    Host::run(HostConfig { directory, threads: 2 }, |host| async move {
        while getrlimit(Resource::Nofile).current != maximum {
            std::thread::sleep(Duration::from_millis(1));
        }
        let mut listener = host.context().unwrap().bind("127.0.0.1:0".parse().unwrap()).await.unwrap();
        let _caller = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (usual, began) = (getrlimit(Resource::Nofile), Instant::now());
        setrlimit(Resource::Nofile, Rlimit { current: Some(0), ..usual }).unwrap();
        let has_failed = listener.accept().await.is_err();
        setrlimit(Resource::Nofile, usual).unwrap();
        // The library repeats it at once, which would take a whole core.
        assert!(has_failed && began.elapsed() >= Duration::from_millis(40));
        assert!(listener.accept().await.is_ok());
    });
}
