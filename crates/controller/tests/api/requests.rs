//! No part of a request is ignored, and none gets the answer of another.

use reqwest::{Method, StatusCode};
use serde_json::{Value, json};

use crate::cluster::{Cluster, Kind, patiently};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_call_of_operators_refuses_an_unknown_parameter_and_an_unknown_field() {
    patiently(async {
        let cluster = Cluster::start(Kind::Embedded).await;
        let api: Value = serde_json::from_str(&tidewater_controller::openapi_json()).unwrap();
        let is_for_operators = |path: &str| {
            path.starts_with("/v1/")
                && !path.contains("/agents/")
                && !path.ends_with("/location")
                && path != "/v1/bridge/report"
                && path != "/v1/cinder/report"
        };
        let paths = api["paths"].as_object().unwrap();
        for (pattern, calls) in paths.iter().filter(|(path, _)| is_for_operators(path)) {
            let path = pattern.replace(['{', '}'], "");
            for (method, call) in calls.as_object().unwrap() {
                let method: Method = method.to_uppercase().parse().unwrap();
                let mut requests = vec![cluster.request(method.clone(), &format!("{path}?dry=1"))];
                match call["requestBody"]["content"]["application/json"]["schema"]["$ref"].as_str()
                {
                    Some(body) => {
                        let schema = api.pointer(body.trim_start_matches('#')).unwrap();
                        assert_eq!(schema["additionalProperties"], false, "{body}");
                    }
                    None => requests.push(cluster.request(method, &path).json(&json!({"dry": 1}))),
                }
                for request in requests {
                    let response = request.send().await.unwrap();
                    assert_eq!(response.status(), StatusCode::BAD_REQUEST, "{pattern}");
                    assert!(response.text().await.unwrap().contains("does not take"));
                }
            }
        }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_idempotency_key_serves_only_the_request_that_first_had_it() {
    patiently(async {
        let cluster = Cluster::start(Kind::Embedded).await;
        let send = async |key: u128, path: &str, body: &'static str, is_retry: bool| {
            let mut request = (cluster.request(Method::POST, path).body(body))
                .header("Content-Type", "application/json")
                .header("Idempotency-Key", uuid::Uuid::from_u128(key).to_string());
            if is_retry {
                request = request.header("Tidewater-Retry", "1");
            }
            request.send().await.unwrap().status()
        };
        assert_eq!(send(1, "/v1/hosts/ash/cordon", "", false).await, 200);
        for is_retry in [false, true] {
            assert_eq!(send(1, "/v1/hosts/ash/cordon", "", is_retry).await, 200);
            assert_ne!(send(1, "/v1/hosts/birch/cordon", "", is_retry).await, 200);
        }
        assert!(!cluster.host("birch").await.cordoned);

        let first = r#"{"name": "db", "size_bytes": 1048576}"#;
        let reordered = r#"{"size_bytes":1048576,"name":"db"}"#;
        let other = r#"{"name": "web", "size_bytes": 1048576}"#;
        assert!(send(2, "/v1/disks", first, false).await.is_success());
        assert!(send(2, "/v1/disks", reordered, true).await.is_success());
        assert_eq!(send(2, "/v1/disks", other, false).await, 400);
    })
    .await;
}
