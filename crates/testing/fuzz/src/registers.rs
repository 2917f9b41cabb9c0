//! What a module says of registers: declarations, a rate, cells, gifts and requests.

use stepwise_abi::{Ask, Cell, Gift, Holding, Rate, Register, Request};

const REGISTERS: [Register; 3] =
    [Register::index(1, "index", 3), Register::sum(2, "sum", 3), Register::pot(3, "pot", 3)];

pub fn outputs() -> Vec<Vec<u8>> {
    let money = Holding { asset: b"USD", bucket: b"available", amount: 5 };
    let asks = [Ask::Total, Ask::Next(None), Ask::Take(money), Ask::AtLeast(-1, b"over the limit")];
    let mut outputs = Vec::from(asks.map(|ask| Request { register: 2, key: b"key", ask }.encode()));
    let mut gift = Vec::new();
    Gift { pot: 3, key: b"key", money }.write(&mut gift);
    outputs.extend([gift, b"\x01\x00\x03key".to_vec(), Register::encode(&REGISTERS, &[]).to_vec()]);
    outputs.push(Rate::encode(Some(Rate::new("HRK", "EUR", "7.53450"))).into());
    outputs
}

pub fn output(input: &[u8]) {
    if let Ok(registers) = Register::decode(input) {
        assert_eq!(Register::decode(&Register::encode(&registers, &[])), Ok(registers));
    }
    if let Ok(Some(rate)) = Rate::decode(input) {
        assert_eq!(Rate::encode(Some(rate)), input);
        assert!(rate.rounding(1000, rate.convert(1000).unwrap()).is_some(), "{rate}");
    }
    if let Some(request) = Request::decode(input) {
        assert_eq!(Request::decode(&request.encode()), Some(request));
        assert!(REGISTERS.iter().filter(|it| request.fits(it)).count() <= 1);
    }
    let mut rest = Gift::split(input).map_or(input, |(_, gifts)| gifts);
    while let Some(gift) = Gift::read(&mut rest) {
        let mut bytes = Vec::new();
        gift.write(&mut bytes);
        assert_eq!(Gift::read(&mut &bytes[..]), Some(gift));
    }
    let mut rest = input;
    while let Some(cell) = Cell::read(&mut rest) {
        let mut bytes = Vec::new();
        cell.write_with(&mut bytes, Vec::extend_from_slice);
        assert_eq!(Cell::read(&mut &bytes[..]), Some(cell));
    }
}
