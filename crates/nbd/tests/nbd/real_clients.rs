//! The server, tested with real clients: QEMU, libnbd and fio.

use std::os::unix::fs::FileExt;

use serde_json::{Value, json};
use tokio::process::Command;

use crate::rig::{DISK_BYTES, Server, noise, seeded};

/// Runs a program and returns its output, as an error if the program failed.
async fn attempt(program: &str, arguments: &[&str]) -> Result<String, String> {
    let output = Command::new(program)
        .args(arguments)
        .kill_on_drop(true)
        .output()
        .await;
    let output = output.unwrap_or_else(|error| panic!("{program}: {error}: run scripts/test"));
    let stdout = String::from_utf8_lossy(&output.stdout).into_owned();
    if output.status.success() {
        Ok(stdout)
    } else {
        Err(stdout + &String::from_utf8_lossy(&output.stderr))
    }
}

async fn run(program: &str, arguments: &[&str]) -> String {
    attempt(program, arguments)
        .await
        .unwrap_or_else(|said| panic!("{program} failed: {said}"))
}

async fn run_for_json(program: &str, arguments: &[&str]) -> Value {
    serde_json::from_str(&run(program, arguments).await).unwrap()
}

async fn qemu_io(target: &[&str], script: &[&str]) -> Result<String, String> {
    let script = script.iter().flat_map(|line| ["-c", line]);
    attempt(
        "qemu-io",
        &script.chain(target.iter().copied()).collect::<Vec<_>>(),
    )
    .await
}

const EXERCISE: &[&str] = &[
    "write -P 1 512 512",
    "write -f -P 2 1M 32M",
    "write -z 2M 1M",
    "discard 4M 1M",
    "flush",
    "read -P 0 0 512",
    "read -P 1 512 512",
    "read -P 0 2M 1M",
    "read -P 0 4M 1M",
    "read -P 2 5M 28M",
    "read 1M 32M",
];

fn libnbd_uri(server: &Server, export: &str, certificates: &str) -> String {
    format!(
        "nbds://{}/{export}?tls-certificates={certificates}",
        server.address
    )
}

/// A sparse image with noise scattered over it.
fn scattered_image(server: &Server) -> String {
    let path = server.path("image");
    let mut random = seeded();
    let image = std::fs::File::create(&path).unwrap();
    image.set_len(DISK_BYTES).unwrap();
    for _ in 0..40 {
        let length = random.u32(1..600_000);
        let offset = random.u64(..DISK_BYTES - u64::from(length));
        image
            .write_all_at(&noise(&mut random, length), offset)
            .unwrap();
    }
    path
}

#[tokio::test]
async fn nbdinfo_lists_the_exports_and_what_they_can_do() {
    let server = Server::insecure().await;
    let listing = run_for_json("nbdinfo", &["--list", "--json", &server.uri("")]).await;
    assert_eq!(listing["protocol"], "newstyle-fixed");
    assert_eq!(listing["structured"], true);
    let [db, frozen, _web] = &listing["exports"].as_array().unwrap()[..] else {
        panic!("{listing}")
    };
    assert_eq!(db["export-size"], DISK_BYTES);
    assert_eq!(db["contexts"], json!(["base:allocation"]));
    for ability in [
        "can_flush",
        "can_fua",
        "can_trim",
        "can_zero",
        "can_multi_conn",
    ] {
        assert_eq!(db[ability], true, "{ability}");
    }
    let sizes = ["minimum", "preferred", "maximum"].map(|which| &db[format!("block_size_{which}")]);
    assert_eq!(sizes, [512, 4096, 32 << 20]);
    assert_eq!(
        [&frozen["is_read_only"], &frozen["can_multi_conn"]],
        [true, false]
    );
}

#[tokio::test]
async fn qemu_reads_back_what_it_wrote_zeroed_and_trimmed() {
    let server = Server::insecure().await;
    for (disk, uri) in [("db", server.uri("db")), ("web", server.unix_uri("web"))] {
        qemu_io(
            &["-f", "raw", "-t", "writeback", "-d", "unmap", &uri],
            EXERCISE,
        )
        .await
        .unwrap();
        assert!(server.disk(disk).flushes.get() > 0);
        assert_eq!(server.disk(disk).forced_writes.get(), 1);
    }
}

#[tokio::test]
async fn qemu_and_libnbd_both_see_the_holes() {
    let server = Server::insecure().await;
    let uri = server.uri("db");
    qemu_io(&["-f", "raw", &uri], &["write 1M 64K"])
        .await
        .unwrap();
    let expected = [
        (1 << 20, false),
        (64 << 10, true),
        (DISK_BYTES - (1088 << 10), false),
    ];

    let qemu = run_for_json("qemu-img", &["map", "-f", "raw", "--output=json", &uri]).await;
    let libnbd = run_for_json("nbdinfo", &["--map", "--json", &uri]).await;
    for (index, (length, is_data)) in expected.into_iter().enumerate() {
        assert_eq!(
            [&qemu[index]["length"], &libnbd[index]["length"]],
            [length, length]
        );
        assert_eq!(qemu[index]["zero"], !is_data);
        assert_eq!(libnbd[index]["type"], if is_data { 0 } else { 3 });
    }
}

#[tokio::test]
async fn an_image_copied_in_by_one_tool_comes_out_the_same_by_another() {
    let server = Server::insecure().await;
    let image = scattered_image(&server);
    let copy = server.path("copy");
    let uri = server.uri("db");
    run(
        "qemu-img",
        &[
            "convert", "-n", "-W", "-f", "raw", "-O", "raw", &image, &uri,
        ],
    )
    .await;
    run(
        "nbdcopy",
        &[
            "--connections=4",
            "--threads=4",
            &uri,
            &server.unix_uri("web"),
        ],
    )
    .await;
    run("nbdcopy", &[&server.uri("web"), &copy]).await;
    run("cmp", &[&image, &copy]).await;
}

#[tokio::test]
async fn fio_verifies_deep_queues_of_mixed_sizes_on_several_connections() {
    let server = Server::insecure().await;
    let job = format!(
        "--name=guest --ioengine=nbd --uri={} --rw=randwrite --bsrange=512-256k --iodepth=32 \
         --numjobs=4 --size=16m --offset_increment=16m --fsync=50 --verify=crc32c \
         --verify_state_save=0 --randseed={}",
        server.uri("db"),
        seeded().u32(..),
    );
    run("fio", &job.split(' ').collect::<Vec<_>>()).await;
}

#[tokio::test]
async fn a_guests_directory_suits_qemu_and_libnbd_as_it_is() {
    let server = Server::with_tls().await;
    let certificates = server.guest_certificate("db");
    let credentials = format!("tls-creds-x509,id=tls,endpoint=client,dir={certificates}");
    let port = server.address.port();
    let disk =
        format!("driver=nbd,host=127.0.0.1,port={port},export=db,tls-creds=tls,discard=unmap");
    qemu_io(&["--object", &credentials, "--image-opts", &disk], EXERCISE)
        .await
        .unwrap();

    let image = scattered_image(&server);
    let copy = server.path("copy");
    let uri = libnbd_uri(&server, "db", &certificates);
    run("nbdcopy", &[&image, &uri]).await;
    run("nbdcopy", &[&uri, &copy]).await;
    run("cmp", &[&image, &copy]).await;
}

#[tokio::test]
async fn under_tls_only_the_right_certificate_or_the_unix_socket_opens_a_disk() {
    let server = Server::with_tls().await;
    let elsewhere = Server::with_tls().await;
    let size = async |uri: String| attempt("nbdinfo", &["--size", &uri]).await;
    let own = server.guest_certificate("db");
    size(libnbd_uri(&server, "db", &own)).await.unwrap();
    size(server.unix_uri("db")).await.unwrap();

    let said = qemu_io(&["-f", "raw", &server.uri("db")], &["read 0 512"])
        .await
        .unwrap_err();
    assert!(said.contains("TLS is required"), "{said}");
    size(libnbd_uri(&server, "web", &own)).await.unwrap_err();

    // This client trusts the server, but its own certificate is from another cluster.
    let foreign = elsewhere.guest_certificate("db");
    std::fs::copy(
        format!("{own}/ca-cert.pem"),
        format!("{foreign}/ca-cert.pem"),
    )
    .unwrap();
    size(libnbd_uri(&server, "db", &foreign)).await.unwrap_err();

    // And this one has none.
    for file in ["client-cert.pem", "client-key.pem"] {
        std::fs::remove_file(format!("{own}/{file}")).unwrap();
    }
    size(libnbd_uri(&server, "db", &own)).await.unwrap_err();
}

#[tokio::test]
async fn a_client_that_demands_tls_is_refused_by_an_insecure_server() {
    let server = Server::insecure().await;
    let elsewhere = Server::with_tls().await;
    let uri = libnbd_uri(&server, "db", &elsewhere.guest_certificate("db"));
    let said = attempt("nbdinfo", &["--size", &uri]).await.unwrap_err();
    assert!(said.contains("refused TLS"), "{said}");
}
